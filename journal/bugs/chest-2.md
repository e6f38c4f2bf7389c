# chest-2: an offline savepoint took shared tables back to before a leap

- **Found by** the outside test of the operator's tools.
- **How it showed.** For the first seconds after the restore, deleted rows were back and new ones were missing.
- **Cause.** The table log was cut at the savepoint's time, which is never after the present.
- **Fix.** If the tables have leapt, the savepoint has all that they have taken in. Those changes count from the leap's start, and before the lanes that leapt go on (`OfflineTables`).
- **Cost.** The command reads the table log twice.
- **Tests.** `OfflineTablesTest.lanesThatHaveLeaptBeginWithTheLeapsChanges`, and the two cases after it.
