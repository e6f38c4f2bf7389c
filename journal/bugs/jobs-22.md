# jobs-22: the Avro codec changed times and text

- **Found by** reading the code, in the outside test of users' jobs.
- **How it showed.** An `Instant` lost its nanoseconds, half of a surrogate pair in a `StringBuilder` became `?`, and a malformed `Utf8` was stored but not read. No cluster was used.
- **Cause.** Conversions were not checked, and of text only a `String` was.
- **Fix.** A converted value must convert back, and all text is checked. It applies from rules 4.
- **Cost.** A job must cut a time to its field's unit itself. A generic record still gives the number back, as it gives a `Utf8` for a `String`.
- **Test.** `BinaryCodecsTest.avroCutsNoDigitsOffALogicalType` and `avroWritesOnlyWhatItCanReadBack`
