# K1-35: Lower bounds on a tenure's outputs were shown as exact

- **Found by** a reading of the manual and the journal.
- **How it showed.** `toOrdinals` in `owners --history` was too low where `checkpointedMs` was not 0. So were the successor's `fromOrdinals`, and the counts that it passed on, with nothing to say so.
- **Cause.** The count before a checkpoint is in its files, which a successor may fail to load in time.
- **Fix.** The lane's ledger keeps whether each bin's cut is exact, also in summaries. Tenures show that as `fromExact` and `toExact`. An inexact scan clears it, and an exact scan or a release after a mark sets it.
  A summary by an earlier release does not say, so its cuts count as lower bounds.
- **Not built.** The true count, which no figure claims to be. Marks leave out bins that have a successor, so it would take counts in `Published`, which old checkpoints would still lack. The test that asked for it now asks that the figure is called a lower bound.
- **Cost.** Five sets of bins in each lane's summary.
- **Tests.** `SinkScanTest.theHistoryGivesOnlyALowerBoundIfTheSuccessorCannotLoadTheBin`, `HistoryTest.countsStayLowerBoundsThroughHandoffsUntilAnOwnerMarksTheBin`.
  `SinkScanTest.itHasTheTrueCountOnceTheBinHasBeenLoaded` asks for the true count, and is expected to fail.
