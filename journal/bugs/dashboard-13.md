# dashboard-13: The latency chart leapt when input resumed

- **How it showed.** The starter job got one record, none for about 50 s, and then 500 a second from kcat. For the first second the chart's p99 was about 50 s. Every output was right.
  The simulator showed the same with four lanes, where it was 50.2 s, and not with one.
- **Cause.** In a lane that waits for a frontier, a worker took a sample whenever the lane's time moved. The first frontier after a silence has a time from before it, and releases no event.
- **Fix.** Such a lane is sampled only if it has also applied a waiting record since its last sample. Nor is a lane sampled as it was when the worker got it, since that may be from before a silence too.
- **Cost.** A cursor adds up a count that it already had, once for each turn of a bin. That was not timed.
- **Test.** `ReportedLatencyTest`

## A lone event's wait was left out

- **How it showed.** A lone event that waited 600 ms for paused workers showed as 24 ms.
- **Cause.** A sample ran from the lane's time, and the frontier that released the event was new.
- **Fix.** It runs from the oldest record that the frontier has released.
- **Cost.** A comparison for each turn of a bin, and none for an event. A waiting source's latency is shown higher than before, by up to the time between two frontiers. The pace of moves goes by that figure too.
- **The test was wrong at first.** It slowed the links to the workers' nodes, where the simulated network knows only their machines. So the event was answered in 35 ms, and the test failed although the figure was right.
  It now pauses the machines, and checks in the sink that the answer was late.
- **Test.** `ReportedLatencyTest.aLoneEventThatWaitsForPausedWorkersShows`
