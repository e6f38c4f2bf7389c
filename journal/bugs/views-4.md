# views-4: A 33rd `move --at` was refused, with no word in the changelog

- **Found by** the outside test of the fixes to operators' views.
- **How it showed.** 0.3.0 took 40.
- **Cause.** The fix of [core-7](core-7.md) holds such plans to the manual's limit of 32.
- **Fix.** The limit stays, and the changelog has the step.
- **Cost.** None.
- **Test.** `PlanningTest.movesThatWaitForTheirTimeCountAgainstTheLimit`
