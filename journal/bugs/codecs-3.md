# codecs-3: good JSON was rejected for a missing primitive

- **Found by** the outside test of this release's fixes to jobs.
- **How it showed.** Input that 0.3.0 took was rejected if its class had a setter that checks its value, or a field that a creator works out.
- **Cause.** The fix of [jobs-15](jobs-15.md) took a setter that refused its probe as required, and exempted only final fields beside a creator.
- **Fix.** Such a setter is required only while a field that it may stand for is 0. A field is exempt if the creator's bytecode assigns it anything but a plain 0.
- **Cost.** Two cases are still rejected: a field that the creator sets through another method and that stays 0, and a checking setter of another name than its field, beside an unrelated primitive that is 0.
- **Test.** `JsonExactlyTest.aSetterThatChecksIsNeededOnlyWhereAZeroWouldBeMadeUp` and `whatACreatorWorksOutNeedNotBeGiven`
