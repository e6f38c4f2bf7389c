# guards-4: A timed move back was dropped

- **Found by** the outside test of the guards.
- **How it showed.** The command said "Nothing to move", and the bin stayed where an earlier plan then put it.
- **Cause.** A move leaves out the bins that its destination has now.
- **Fix.** It is refused if a pending step is to take such bins away by its time.
- **Cost.** The move back can be given only once the bins have gone.
- **Test.** `PlanningTest.aMoveBackToThePresentOwnerIsRefusedWhileTheMoveAwayIsPending`
