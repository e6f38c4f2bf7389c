# dashboard-13: The latency chart leapt when input resumed

- **How it showed.** The starter job got one record, none for about 50 s, and then 500 a second from kcat. For the first second the chart's p99 was about 50 s. Every output was right.
  The simulator showed the same with four lanes, where it was 50.2 s, and not with one.
- **Cause.** In a lane that waits for a frontier, a worker took a sample whenever the lane's time moved. The first frontier after a silence has a time from before it, and releases no event.
- **Fix.** Such a lane is sampled only if it has also applied a waiting record since its last sample. Nor is a lane sampled as it was when the worker got it, since that may be from before a silence too.
- **Cost.** A cursor adds up a count that it already had, once for each turn of a bin. That was not timed.
- **What the figure still leaves out.** A sample runs from the lane's time, and not from the oldest event that it releases. A lone event that waited 600 ms for paused workers showed as 24 ms, because its frontier was new.
- **Test.** `ReportedLatencyTest`
