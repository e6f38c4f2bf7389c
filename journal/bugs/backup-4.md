# backup-4: `startAtEnd` was applied again on another Kafka

- **Found by** the outside test of backups.
- **How it showed.** The 100 records that the new topic held at the restore never counted.
- **Cause.** For a topic without saved offsets, the restore took the start of a new job.
- **Fix.** `Handover.bridgeStarts` begins every topic that the savepoint's job had read at its first offsets.
- **Cost.** None.
- **Test.** `AnotherKafkaTest.aDeclaredStartHoldsOnlyForATopicThatTheSavepointHasNothingOf`.
