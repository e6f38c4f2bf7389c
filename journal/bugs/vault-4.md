# vault-4: a restore kept rows that a remade table topic lacked

- **Found by** the outside test of the fixes to backups and brokers.
- **How it showed.** A table's topic was made again without one row. After a restore on the same Kafka, the job still used that row.
- **Cause.** The fix of [backup-6](backup-6.md) took any other topic id for a move.
- **Fix.** A shared table has moved only if Kafka has none of the job's topics. Otherwise it is loaded anew, and the restore says so.
- **Cost.** That holds for a topic that is not compacted, too. A table that has moved before still keeps its rows.
- **Test.** `JobRestoreTest.aSharedTableIsLoadedAnewIfItsTopicWasMadeAgainOnTheSameKafka`.
