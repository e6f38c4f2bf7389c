# chest-2: an offline savepoint took shared tables back to before a leap

- **Found by** the outside test of the operator's tools.
- **How it showed.** For the first seconds after the restore, deleted rows were back and new ones were missing.
- **Cause.** The table log was cut at the savepoint's time, which is never after the present.
- **Fix.** The savepoint has the leap's changes, which count from its start. See [chest-5](chest-5.md).
- **Cost.** It is that of chest-5.
- **Tests.** `TableFoldTest.anOfflineSavepointHasTheTablesOfEveryTimeFromItsOwnOn`.
