# users-4: JSON still changed three kinds of value

- **Found by** the outside test of clients and users' jobs.
- **How it showed.** A `Timestamp` lost its microseconds in a source and in a sink, `{"7":100,"007":5}` lost the 100, and `" 1"` was read as an enum's second constant.
- **Cause.** Only `java.time` was checked, repeated keys were found by their text, and Jackson trims an enum's name where the check did not.
- **Fix.** From rules 4 each is rejected, as is a `Date` or `Calendar` that is given finer than a millisecond.
- **Cost.** A job whose input has such times has to declare an `Instant`. A map whose keys are not text is read twice, which was not timed.
- **Test.** `JsonExactlyTest.aTimestampLosesNoDigits`, `twoNamesForOneKeyAreRefused` and `aNumberWithSpacesIsNoConstant`
