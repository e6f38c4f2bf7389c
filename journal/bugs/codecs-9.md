# codecs-9: an Avro map did not find the keys that had been put

- **Found by** calling the codec, in the outside test of users' jobs.
- **How it showed.** A map that was stored with the key `"a"` gave null for it. A `BigDecimal` in a union with a string came back as text.
- **Cause.** Avro reads keys as `Utf8`, which equals no `String`, and writes several of the JDK's classes as their text.
- **Fix.** From rules 6 such a map finds keys by their text. It was a `TreeMap` at first, which [plug-2](plug-2.md) replaced. Reading the keys as `String` would have broken jobs that look them up as `Utf8`. State and exchanges refuse a value that would come back as text.
- **Cost.** A value whose schema has such a map is gone through once more when it is read.
- **Test.** `AvroTextsTest`
