# chest-4: a mirror's old copies replaced a moved shared table's rows

- **Found by** the outside test of the operator's tools.
- **How it showed.** The new Kafka's topic had an older row than the savepoint. The restore went through, and inputs got that row.
- **Cause.** Only sources, bridges and keyed tables were checked for records.
- **Fix.** `Handover` checks shared tables too, and `--new-input` allows them. A table whose topic still has its id now shows that the job has not moved.
- **Cost.** None.
- **Test.** `AnotherKafkaTest.aSharedTablesTopicWithRecordsIsRefusedToo`
