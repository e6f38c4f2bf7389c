# chest-3: input that had switched to the new Kafka missed its shared rows

- **Found by** the outside test of the operator's tools.
- **How it showed.** Producers switched before the final savepoint. An input on the new Kafka got null from a shared table whose row had been written there 8 s earlier.
- **Cause.** Such input counts a millisecond before the savepoint's time, and the restored tables were settled through that millisecond.
- **Fix.** A restore leaves that millisecond open, so it has every change that is due by then. That covers a table which is loaded anew, too.
- **Cost.** None.
- **Test.** `JobRestoreTest.tablesKeepTheirRowsInOtherTopics`
