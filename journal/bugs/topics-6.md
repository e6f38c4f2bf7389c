# topics-6: `startAt` began at a transaction's marker

- **Found by.** The outside test of topics and connectors.
- **Symptom.** 600 of 700 records from before the start were counted.
- **Cause.** Kafka's search by time also finds markers, which have the time of the commit, and aborted records. `startAtEnd` took the replicated end, and so dropped the first part of an open transaction.
- **Fix.** That of [topics-1](topics-1.md). `startAtEnd` takes the last stable offset.
- **Cost.** Creating the job waits up to a minute for a transaction that may hold the first record, and then fails.
- **Test.** `StartSearchTest.neitherAMarkerNorAnAbortedRecordIsAStart` and `theStableEndLiesBeforeAnOpenTransaction`.
