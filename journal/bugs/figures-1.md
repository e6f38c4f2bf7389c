# figures-1: a worker that loaded a table was "1799532034 s behind"

- **Found by** the outside test of tables and bridges, with 1.5 million rows.
- **Cause.** The rows that a new job loads first count in millisecond 2, before every event. The lag was the distance from there to the present.
- **Fix.** `SourceOrder.isDate` tells such a time from a date. A cursor or a ferry that stands there lags by as long as it has run. It gives no sample of latency, and a later stage has no time in the status yet.
- **Input that waits for a shared table** was said to wait for the disk, since a thread sleeps in the midst of a record for both. The sentence now names both, as that of `top` does. A cause of its own would be unreadable to a leader of 0.5.0.
- **Test.** `ReportedReasonsTest.aTablesFirstLoadLagsByTheTimeThatItHasTaken`
