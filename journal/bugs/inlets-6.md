# inlets-6: an Avro union of two times rejected microseconds

- **Found by** the outside test of codecs.
- **How it showed.** A `LocalTime` with microseconds could not be written to a union of `time-millis` and `time-micros`. Earlier rules cut it to milliseconds.
- **Cause.** Avro picks the first branch that has a conversion for the value's class.
- **Fix.** From rules 4, `AvroWriter` gives a time that is finer than a millisecond to the `time-micros` branch.
- **Test.** `AvroUnionsTest.aTimeTakesTheFirstBranchThatKeepsIt` failed before the fix.
