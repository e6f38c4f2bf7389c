# page-9: the dashboard gave false reasons when nodes were dead

- **Found by** the test of the dashboard in a browser.
- **How it showed.** A worker that was 24 s behind had "p99 0 ms", and a dead worker was missing from the problems.
- **Cause.** A second without output is reported as a p99 of 0. The page named a dead worker only if there was no other problem.
- **Fix.** The page and `status` show a dash for that p99, and the page lists dead workers among the problems.
- **Two more reasons were false.** A demotion outlasts its worker, so `status` called a dead one slow. And a reader that Kafka does not answer takes itself to be at the end, so its stage was said to wait for its other lanes.
  Now only a live worker is called slow, and a thread whose log has stalled for half a second is said to wait for Kafka.
- **Tests.** `DashboardInTroubleTest`, `ReportedReasonsTest`
