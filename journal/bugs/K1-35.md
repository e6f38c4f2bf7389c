# K1-35: A fenced tenure can count too few outputs

**Open.**

- **Found by** a reading of the manual and the journal.
- **How it shows.** `toOrdinals` in `owners --history` is too low where `checkpointedMs` is not 0.
- **Cause.** The count before a checkpoint is in its files, which a successor may fail to load in time.
- **What was tried.** No fix was built. A mark with each checkpoint would hold the counts, but marks leave out bins that have a successor, and take fewer bins in a turn than checkpoints do. It would take counts in `Published`.
- **Test.** `SinkScanTest.theHistoryCountsAFencedTenuresOutputEvenIfItsSuccessorCannotLoadTheBin` is expected to fail.
