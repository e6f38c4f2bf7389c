# brokers-7: one damaged file kept all three brokers from starting

- **Found by** the outside test of the brokers.
- **How it showed.** With one `partition.metadata` or `leader-epoch-checkpoint` damaged, all three waited, and none named the file.
- **Cause.** The broker reported itself, but could not say where its logs ended, and the others needed that answer.
- **Fix.** `Triage` reads each log's small files before the broker answers anybody. It marks the disk as lacking, and moves an unreadable log aside, whole. One such disk then heals, and two wait.
- **Cost.** That log is copied again, and the damaged one takes room until it is deleted.
- **Tests.** `TriageTest`, and `LostDiskTest.twoBrokersStartWhileTheThirdIsWrittenToAndOneOfThemHealsADamagedFile`.
