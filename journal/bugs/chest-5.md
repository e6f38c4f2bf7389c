# chest-5: an offline savepoint lacked the shared tables' changes of a bridge's lateness

- **Found by** the outside test of the operator's tools.
- **How it showed.** A job with an hour's lateness in one bridge was restored on another Kafka, and lacked the last hour's changes.
- **Cause.** The tables were cut at the earliest lane's time, while the other lanes go on from later ones.
- **Fix.** The savepoint keeps every later change with its time (`OfflineTables`), and the restore puts them in the new table log (`SavedTables`). That log is settled only up to the last of them, so the new topic can change the table from then on. An idle lane's old time keeps no history alive.
- **First attempt.** It settled all that the old job had, so a new topic could not change the table in time for [early input](chest-3.md). It failed `JobRestoreTest.tablesKeepTheirRowsInOtherTopics`.
- **Not chosen.** A later cut. Any function may read a table, so the lagging lane would have seen changes early.
- **Cost.** The savepoint grows by the changes of the longest lateness. A table that is added by the same restore must be there for every lane, so nothing can be settled beforehand. On the same Kafka the changes are then read again. On another the restore is refused before it changes anything, and the table can be added afterwards.
- **Tests.** `OfflineTablesTest` and `JobRestoreTest.soDoTheChangesThatALaggingLaneHasYetToMeet`.
