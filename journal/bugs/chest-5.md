# chest-5: an offline savepoint lacked the shared tables' changes of a bridge's lateness

This bug is open.

- **Found by** the outside test of the operator's tools.
- **How it showed.** A job with an hour's lateness in one bridge was restored on another Kafka, and lacked the last hour's changes.
- **Cause.** The tables were cut at the earliest lane's time, while the other lanes go on from later ones.
- **Not chosen.** A later cut. Any function may read a table, so the lagging lane would have seen changes early.
- **Attempt.** The savepoint kept every later change with its time, and the restore put them in the new table log. That failed `JobRestoreTest.tablesKeepTheirRowsInOtherTopics`, on the first time at which the new topic can change the table, and was left unfinished.
- **Test.** There is none.
