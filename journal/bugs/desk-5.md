# desk-5: After a restore, lanes ran a version that was not listed, and the next upgrade never ran

- **Found by** the outside test of the operator's commands.
- **How it showed.** The store and then Kafka were put back to before an upgrade, while the nodes ran. After `accept-loss`, the first version was listed and the second ran. The next `upgrade --wait` succeeded, and changed nothing.
- **Cause.** The leader skips a page of the logbook that equals the one in its memory. So the lanes' pages were written again, with checkpoints of version 2, and the cluster's was not. The number 2 was then given again, as in [admin-1](admin-1.md).
- **Fix.** A cluster's page that has versions is written in every round. And the leader lists again any version that a lane has and its ledger lacks, before it gives out a number. Lanes forget a version that has been replaced, so its number goes to a copy of its successor.
- **Cost.** A job that has been upgraded writes one more small file in each round, which takes 2 s or more. A restore while nodes run does not undo an upgrade.
- **Tests.** `RestoreTest.versionsOutliveARestoreOfTheStoreAndThenOfKafka`, `RestoreTest.aVersionThatOnlyALaneKnowsIsListedAgain`
