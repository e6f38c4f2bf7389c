# views-2: A scheduled rebalance was dropped for one bin

- **Found by** the outside test of the fixes to operators' views.
- **How it showed.** Its destination had got one other bin, so the whole step was rolled back, and 31 and 1 stayed. A saved rebalance had no such check, and made 16 and 16 into 0 and 32 (views-3).
- **Cause.** The fix of [tools-3](tools-3.md) allowed not one bin too many, and only looked at plans with a start time.
- **Fix.** A step of any rebalance goes ahead if it brings its destination nearer to what was planned.
- **Cost.** None.
- **Test.** `PlanningTest.aSavedRebalanceGoesAheadOnlyAsFarAsItStillEvensOut`
