# Seed 6212874: a bridge stood still after an upgrade to arrival time

- **Found by** new seeds of the simulator, at the end of the last checks of 0.6.0.
- **How it showed.** The run ended with 75 records that had not been copied. Its shared tables had refused changes and an unreadable row, which had no part in it.
- **Cause.** An upgrade had made a plain bridge in arrival time of a keyed table that is loaded first. One of its partitions showed no record before the end of that load. A new ferry therefore began with the load, which ends once such a partition is known to be drained. But a ferry in arrival time never asked where partitions end.
- **Fix.** It asks while it loads, whatever its time goes by.
- **Test.** `FerryTest.aFirstLoadEndsInArrivalTimeThoughAPartitionLacksItsRows` failed before the fix. The seed passes with the fix applied to 0.6.0.
