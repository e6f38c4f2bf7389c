# plug-3: some Avro maps did not find a key by its text

- **Found by** the outside test of codecs and users' jobs.
- **How it showed.** A map gave null for a key that it had, in two cases: its schema asked for `String` keys and the job gave a `Utf8`, or the job had copied the record with `GenericRecordBuilder` and gave a `String`.
- **Cause.** The codec left maps with `String` keys as Avro had read them. The builder copies each map, and each default, into a plain `HashMap` with `Utf8` keys.
- **Fix.** From rules 6 the codec makes a `TextMap` of both kinds of map. See [plug-2](plug-2.md).
- **What stayed open in 0.6.0.** The builder's copy never passes through a codec before the job looks into it. The loader could rewrite Avro's `deepCopy`, but a job's tests run with the stock library, and would then differ from the cluster. That was not tried. The manual now says which maps find keys by text.
- **Cost.** A value with a map of `String` keys is now gone through once more when it is read, and the map is copied.
- **Test.** `AvroTextsTest.eachMethodTakesTheOtherKindOfText`.
- **Weighed again in 0.7.0.** Reading all keys as `String` would mend this lookup, and break that of a `Utf8` in the same copy. Refusing each map without `avro.java.string` would refuse most schemas. `aCopyFindsAStringIfTheSchemaAsksForThose` shows that this property is a remedy.
- **Ended in 0.7.0.** From rules 7 the loader has `deepCopy` return a `TextMap`, which serves copies and defaults alike. The fear that tests would differ from the cluster weighs little:
  a test with the stock library finds no `String` in such a map, and whatever its author does about that works on the cluster too. Each copied map is copied once more. `HostingTest` asks a copy and a default, under rules 6 and 7.
  `AvroTextsTest.soDoesAMapThatAvroHasCopied` pins that difference in tests as a known bug.
