# dated-3: a JSON source rejected a date that its own codec had written

- **Found by** the outside test of this release's fixes. The fix of [users-4](users-4.md) caused it.
- **How it showed.** Under the pattern `ss.SSSSSS` a sink wrote 123 ms as `.000123`, which a source rejected as finer than a millisecond.
- **Cause.** In a `Date`'s pattern, `S` counts milliseconds and is no fraction.
- **Fix.** Under such a pattern the count must be less than 1,000.
- **Cost.** None.
- **Test.** `JsonExactlyTest.aPatternOfSixDigitsReadsWhatItWrites`
