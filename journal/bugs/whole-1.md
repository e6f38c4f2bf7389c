# whole-1: a clock that was a few seconds ahead delayed a shared table's changes

- **Found by** the simulated run that has everything.
- **How it showed.** Some of the job's own partitions were stamped 4,074 ms ahead, and the table's topic had the right time. A change that was due at 6 s counted from 9 s.
- **Cause.** The agreed time follows a broker that is within 5 s of the others. The sequencer concluded from it that no older stamp was still to come.
- **Fix.** It now goes by the earliest clock that is not outvoted, and takes a stamp for a future one only by the latest (`AgreedClock.spanMs`).
- **Cost.** A clock that is up to 5 s behind uses up that much of a table's delay, so input may wait.
- **Tests.** `SharedTablesTest.changesKeepTheirTimesWhileTheLeadersBrokerIsSlightlyOff` and `WholeRunTest`.
