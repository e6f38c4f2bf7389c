# squall-3: a shared table's prompt change waited behind another key's timestamp

- **Found by** an outside check of clients' records.
- **How it showed.** After 8 s without a leader, 80 events got a replaced row. The record before its change came from a clock that was 8 s ahead.
- **Cause.** Each partition was taken strictly in order, and that timestamp was no longer in the future when the leader saw it.
- **Fix.** `Overtakers` looks at the fetched records behind one that is not due, and takes each at its own time. An earlier record of the same key is then dropped. `verify` judges such a key once the partition has caught up with it.
- **Not chosen.** Giving a record the least timestamp behind it. One slow clock would then make right changes count early.
- **Still open.** The look ends with what has been fetched, and after 8,192 records. A change that lies further behind the fast clock's record still waits.
- **Cost.** The leader goes through those records for each version.
- **Test.** `TableFeedTest.afterAnOutageAChangeFromAFastClockDelaysAndReplacesNoLaterOne`. `norOneThatLiesFarBehindIt` is expected to fail.
