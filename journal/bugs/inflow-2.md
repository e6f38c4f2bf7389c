# inflow-2: one stray date brought other keys' replaced rows back

- **Found by** the outside test of clients and connectors.
- **How it showed.** Each partition began with one record that was dated later than all others. After the topic had gained partitions, 47 of 100 keys were loaded with their old rows, in both kinds of table.
- **Cause.** The fix of [topics-2](topics-2.md) merged the partitions by their next timestamps, and the last row won. One late date held its whole partition back.
- **Fix.** `Rivals` keeps each key's last offset and latest timestamp for each partition while the table is loaded, so the order of reading decides nothing. The merge stays, since it keeps a shared table near its true size on the way, and a join under earlier rules still depends on it.
- **Weighed.** Dating each record by the earliest one behind it needs no state, but then one early date pulls a whole partition forward.
- **Cost.** A join writes one more value and one timer for each loaded key, and removes both a millisecond later. A shared table's topic with several partitions is read once more for about every 300,000 keys that it has ever had. Neither was timed.
- **Test.** `LoadedRowsTest`
