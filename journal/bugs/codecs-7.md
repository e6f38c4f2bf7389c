# codecs-7: a generated Avro class with a `java-class` could not be read

- **Found by** the outside test of clients and codecs.
- **How it showed.** A field with `"java-class": "java.net.URI"` was written to state, and reading it threw a `SecurityException`.
- **Cause.** Avro makes only classes that the program trusts. The codec trusted the records, enums and fixeds of the job's compiled schema, but not the classes that it names for texts and maps' keys.
- **Fix.** From rules 4 it trusts those too, for that codec's reads alone (`AvroTrust`). No input can name a class.
- **Cost.** None. What was stored before can now be read.
- **Test.** `BinaryCodecsTest.avroReadsTheClassesThatAGeneratedSchemaNamesForItsTexts`
