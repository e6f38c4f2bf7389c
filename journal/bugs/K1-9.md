# K1-9: jobs of 0.1.0 kept their lossy codecs

- **Found by** reading the manual and the journal.
- **How it showed.** Their state dropped private fields and sorted linked sets, and their sources bent numbers. No upgrade changed that.
- **Cause.** A job's codecs were fixed when it was created, since its replays and its state rest on them.
- **Fix.** From rules 4 such a job stores values field by field, and reads both kinds, which differ in their first byte (`FirstStoredCodec`). Its sources and sinks have the exact codecs.
  A class for which a new job would be refused stays on the old JSON, as does one whose JSON does more than copy fields ([feeds-1](feeds-1.md)). Each value is read back as it is written, and is rejected if a field is gone or has another number or text (`Losses`).
- **Still open.** Such a put is rejected, where it should be kept. That JSON still sorts linked sets and maps, and may change a class of the JDK, such as a calendar's zone. A set's elements are not compared, nor the values of a map's keys that change. Keys stay, since their bytes name the state, and so does a codec that the job calls by hand, whose bytes may be a key's. The machine's time zone and locale are the whole process's, where old and new versions run side by side. The order of class loading and the time of bridges were not touched.
- **Thought through, and not built.** Storing the fields that the JSON drops beside it needs a third stored form, which every later class would have to read.
- **Seen on a cluster.** A job that 0.1.0 had created kept its balance, began to keep its private count, and passed `verify` after a kill.
- **Cost.** Input that was bent is now rejected, and a sink's linked sets keep their order. An upgrade has to fit both kinds of state. A class on the old JSON whose private field is only a cache rejects its puts until the field is `transient`.
- **Test.** `FirstEditionTest`, whose `aClassThatHasToStayJsonLosesNothing` and `aClassThatHasToStayJsonKeepsItsOrder` are expected to fail.
