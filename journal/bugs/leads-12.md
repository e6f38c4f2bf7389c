# leads-12: schedules stopped after a leap of all clocks

- **Found by** reading the code, and shown by an outside test.
- **How it showed.** After a leap of a week, the next scheduled savepoint was seven days away, and `status` listed no problem.
- **Cause.** The next turn had been stored by the leapt clock. Daily rebalances kept their last turn in the same way.
- **Fix.** A turn that is further ahead than a right clock could have put it no longer counts. That alone was too little: a scheduled savepoint that had begun in the leap waited for its time, and held up the next. It now fails.
- **What remains.** Savepoints' ids never fall, so their folders are named after the leapt time until that has come.
- **Cost.** None.
- **Tests.** `SavepointsTest.aScheduleGoesOnAfterTheClocksHaveLeaptAndComeBack` and `PlanningTest.dailyRebalancesGoOnAfterOneWasPlannedInALeap`.
