# E6: A takeover leaves no record in the status

**Open.**

- **Found by** the outside test of operators' views.
- **How it shows.** Only the leader's log says which worker was evicted, when and why. A change of leader wipes the chart.
- **Cause.** The reason is in the ledger, and no view reads it.
- **What was tried.** No fix yet.
- **Test.** `ShortfallsTest.theStatusSaysWhyAWorkerWasEvicted` is expected to fail.
