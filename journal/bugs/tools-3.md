# tools-3: A daily rebalance made an even cluster uneven

- **Found by** the outside test of the operator's tools.
- **How it showed.** A restart between the plan's making and its time placed 16 and 16 bins, and the plan then made that 1 and 31.
- **Cause.** The plan was made ten minutes ahead, and never looked at again.
- **Fix.** `Expiry` rolls back a step of a rebalance with a start time, if its destination would get more bins than the plan ever meant it to have.
- **Cost.** Such a day's rebalance is partly left out, and is not planned again.
- **Test.** `PlanningTest.aDaysPlanMovesNothingToAWorkerThatHasGotItsShareMeanwhile`
