# berth-3: without the copy, a merge could change a shared total again

- **Found by** the outside test of 092b72c3, the first fix of [elder-1](elder-1.md). No release has that commit.
- **How it showed.** Three sliding windows gave 20, 10 and 4 instead of 4 each, where the total was a `LongAdder`. A total from a static table gave 77, 57 and 42.
- **Cause.** The check of shared values reaches neither such classes nor constants.
- **Fix.** The copy is back, except in a job of 0.1.0.
- **Test.** `SharedValuesTest.orATotalThatIsAConstant` failed before the fix.
