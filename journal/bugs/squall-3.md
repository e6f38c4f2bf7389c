# squall-3: a shared table's prompt change waited behind another key's timestamp

- **Found by** an outside check of clients' records.
- **How it showed.** After 8 s without a leader, 80 events got a replaced row. The record before its change came from a clock that was 8 s ahead.
- **Cause.** Each partition was taken strictly in order, and that timestamp was no longer in the future when the leader saw it.
- **Fix.** `Overtakers` takes each record behind one that is not due at its own time, and an earlier record of the same key is then dropped. No time is complete until it has surveyed all that had reached Kafka in time for it. It notes the range of offsets for each coming time, and goes through that range again if it is due before its turn. `verify` judges such a key once the partition has caught up with it.
- **The same mistake elsewhere.** A new leader did not know which changes had overtaken others, so it brought a replaced row back for a while. It now finds them again.
- **First fix.** It looked only at what had been fetched, and at 8,192 records at most, so a change that lay further behind still waited.
- **Not chosen.** Giving a record the least timestamp behind it, since one slow clock would then make right changes count early. A second reader for all changes passed the test too, but had a healthy leader fetch everything twice.
- **Cost.** After an outage the leader reads a table's backlog twice, and settles no time before the first reading is done. A transaction that is open in that backlog holds all of it up. Otherwise it fetches again only what its reader does not hold yet.
- **Tests.** `TableFeedTest.afterAnOutageAChangeFromAFastClockDelaysAndReplacesNoLaterOne`, and the three cases after it.
