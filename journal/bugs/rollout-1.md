# rollout-1: an offline savepoint of 0.5.0 was moved with empty shared tables

- **Found by** the outside test of the upgrade from 0.5.0.
- **How it showed.** After the manual's move to another Kafka, every input found no row, and `status` was clean.
- **Cause.** That kind of savepoint has no rows. The restore took that for a job with no tables, and even demanded that the new topic was empty.
- **Fix.** The restore is refused until the savepoint has been taken again, or `--whole-table` says that the new topic has all rows. The table is then loaded from it.
  A topic that has records is no such sign, since producers that have switched write only new changes.
- **Cost.** One option.
- **Test.** `JobRestoreTest.aSharedTableIsMovedWithoutItsRowsOnlyIfTheNewTopicIsSaidToHaveThem`.
