# whole-3: a stopped job cannot write its final savepoint again after its copies were lost

This bug has been seen only in the simulator.

**Found by** the simulated run that has everything.

**How it showed.** A job stopped at a final savepoint, and its bridge's copies then went back. The operator deleted the stop from the logbook and accepted the loss.
The job stayed stopped, and every further final savepoint failed with "a bridge had passed that time when it was chosen". If input was lost too, the first savepoint's landmarks forbid restoring it on that Kafka.

**Cause.** It is that of [whole-2](whole-2.md). `SavingLanes.flawOf` compares the cut with the lanes' ends from before the loss, and the copies that were made again end earlier.

**Fix.** It is that of whole-2.

**Test.** `WholeRunTest.aFinalSavepointCanBeWrittenAgainAfterCopiesWereLost`.
