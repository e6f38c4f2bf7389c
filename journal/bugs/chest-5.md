# chest-5: an offline savepoint lacked the shared tables' changes of a bridge's lateness

- **Found by** the outside test of the operator's tools.
- **How it showed.** A job with an hour's lateness in one bridge was restored on another Kafka, and lacked the last hour's changes.
- **Cause.** The tables were cut at the earliest lane's time, while the other lanes go on from later ones.
- **Fix.** The savepoint has every later change with its time (`SavedTables`), and the restore puts them in the new table log.
- **Not chosen.** A later cut. Any function may read a table, so the lagging lane would have seen changes early.
- **What remains.** A restore that adds a table, or loads one anew, can use only the first state. It reads the later changes from the topics again, and on another Kafka names the offsets from which they must be sent.
- **Cost.** The savepoint and the restore hold those changes in memory.
- **Tests.** `TableFoldTest.anOfflineSavepointHasTheTablesOfEveryTimeFromItsOwnOn`.
