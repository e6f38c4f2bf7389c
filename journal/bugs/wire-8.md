# wire-8: `Aggregate.top` listed one id twice with Avro

- **Found by** the outside test of clients and formats.
- **How it showed.** A top three by driver had the same driver in two places.
- **Cause.** State gave a `String` back as a `Utf8`, which does not equal the id of a fresh value.
- **Fix.** From rules 6, a value that may enter a ranking with ids goes through its codec first, so all ids are compared in their stored form, whatever the codec. A list that has an id twice loses the lesser at its next value.
- **Cost.** One more encoding and decoding for each such value.
- **Test.** `AvroValuesTest.aRankingListsEachIdOnce`
