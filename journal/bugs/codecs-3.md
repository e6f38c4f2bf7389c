# codecs-3: good JSON was rejected for a missing primitive

- **Found by** the outside test of this release's fixes to jobs.
- **How it showed.** Input that 0.3.0 took was rejected if its class had a setter that checks its value, or a field that a creator works out.
- **Cause.** The fix of [jobs-15](jobs-15.md) took a setter that refused its probe as required, and exempted only final fields beside a creator.
- **Fix.** Such a setter is required only while a field that its bytecode assigns is 0. A field is exempt if the creator's bytecode assigns it anything but a plain 0. Both follow calls within the class and its superclasses.
- **Failed attempt.** The first form read only the creator's own body, and let a checking setter stand for any field that no property claimed. Both still rejected good input.
- **Cost.** A field that only another class's code sets for the creator counts as not set. It is required while it is 0, as the manual says.
- **Test.** `JsonExactlyTest.aSetterThatChecksIsNeededOnlyWhereAZeroWouldBeMadeUp`, `aSetterThatChecksDoesNotStandForAFieldThatItNeverSets`, `whatACreatorWorksOutNeedNotBeGiven` and `aCreatorMayWorkAFieldOutThroughAnotherMethod`
