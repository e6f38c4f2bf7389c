# A lag of decades at the end of a keyed table's load

- **Found by** a run that loaded two million rows into workers with small heaps.
- **How it showed.** For one sample, just before the load ended, `status` said that a writer was "1799535792 s behind". All answers were right.
- **Cause.** The rows that a new job loads first count at 2 ms, which `LagMeter` knew to be no date. But each row sets a timer for the next millisecond (`LatestRows.winsLoad`), and 3 ms passed for a date. A report that fell among those timers subtracted it from the clock. The simulator showed the timers. That they caused the real sample is inferred from its size and its moment.
- **Fix.** Work whose time is fifty years old or more lags by the time for which its cursor has run, as the rows do. That covers a job's own timers and windows on those rows too. Only reports change.
- **Not chosen.** Raising the limit of `SourceOrder.isDate` by one would have missed those timers, and bridges go by it too.
- **Left.** While such timers run, the frontier of an exchange further on is in 1970, and by the code the dashboard and the metrics show it so.
- **Cost.** Input that is really dated fifty years back also lags by its cursor's age.
- **Test.** `ReportedLagTest.workThatFollowsFromAFirstLoadLagsByTheTimeThatItHasTaken`. The run on a real cluster was not repeated.
