# page-9: the dashboard gave false reasons when nodes were dead

**Open** in part.

- **Found by** the test of the dashboard in a browser.
- **How it showed.** A worker that was 24 s behind had "p99 0 ms", and a dead worker was missing from the problems.
- **Cause.** A second without output is reported as a p99 of 0. The page named a dead worker only if there was no other problem.
- **Fix.** The page and `status` show a dash for that p99, and the page lists dead workers among the problems.
- **What is left.** `status` still calls a dead worker slow if it was demoted. With brokers down, a stage is said to wait for its other lanes. Neither has a test.
- **Test.** `DashboardInTroubleTest`
