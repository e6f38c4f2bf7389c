# page-5: a time in the past started a rebalance at once

- **Found by** the test of the dashboard in a browser.
- **How it showed.** At noon, a start at 02:00 with today's date moved 339 bins.
- **Cause.** The form took any time.
- **Fix.** The form refuses a time that has passed.
- **Cost.** None.
- **Test.** `DashboardTest.aTimeThatHasPassedStartsNothing`
