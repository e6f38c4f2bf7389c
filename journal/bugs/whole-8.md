# whole-8: a job that was restored and then resized could not go back to its start

- **Found by** seed 1000010049 of the simulated run that has everything.
- **How it showed.** A job was restored, upgraded and resized, and an input then went back to where it had ended at the restore. `accept-loss` refused with "no restore point from before the loss is left".
- **Cause.** [whole-6](whole-6.md) offers a former layout's start beside its restore points. But `Lineage` named that layout's store only for the points, so the start's files were looked for in the resized layout's store, and counted as gone. A new job's start has no files. A restored job's start was found only while some restore point had the very same footings.
- **Fix.** `Lineage.basisIn` makes one list of candidates, and names the store for all of them.
- **Failed attempts.** None at the fix. A test with only a restore, a resize and a loss passed without it.
- **Cost.** None. The start still serves only while its files and input are left, and `accept-loss` refuses otherwise.
- **Test.** `RestoreLossTest.soItDoesAfterAResize`, which failed before the fix. The seed passes too. It has not been run on a real cluster.
