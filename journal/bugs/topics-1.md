# topics-1: `startAt` skipped all of a compacted partition

- **Found by.** The outside test of topics and connectors.
- **Symptom.** None of 700 records after the start came out, and nothing reported that.
- **Cause.** Kafka searches only the first segment whose largest timestamp is late enough, and answers -1 if that segment's late records are gone. The job took -1 to mean that there was no such record.
- **Fix.** `StartSearch` takes Kafka's answer as a lower bound, and reads committed records from there. Trusting -1 in topics that are not compacted would not do, since deleted records have the same effect.
- **Cost.** Creating the job reads all of each partition that has no record from the start on.
- **Test.** `StartSearchTest.itLooksBeyondASegmentWhoseLateRecordsAreGone`.
