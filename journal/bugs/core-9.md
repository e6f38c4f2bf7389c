# core-9: Bins beyond 131,071 broke the commands

- **Found by** the outside test of the core.
- **How it showed.** With `bins = 131072` on six lanes, `drain` and `moves` ended with an exception.
- **Cause.** Each lane's share is rounded up, and `BinSet.parse` did not allow for that.
- **Fix.** It does.
- **Cost.** None.
- **Test.** `PlanningTest.theLastBinOfTheLargestStageCanBeNamed`
