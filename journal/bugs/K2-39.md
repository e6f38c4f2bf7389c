# K2-39: Promise 4 breaks on nearly full threads

**Open.**

- **Found by** `bench P2` and `P2-timers`: see [K2-38](K2-38.md).
- **How it shows.** In the simulator, one of four workers that are 60% busy is drained. Events' p99 rises from 135 to 699 ms beside crowds of timers, and that of windows from 267 to 858 ms (K1-33). At 10% both rise by a third.
  Of five starts a second apart, four broke the promise for events, and three for windows. It breaks without the crowds too.
- **Cause.** Probably that the destinations replay the moving bins on threads which end up 80% busy, so events and closings queue.
- **What was tried.** No fix for 0.4.0, apart from the pace of handoffs.
- **Test.** Two in `LatencyInMovesTest` are expected to fail. Their job has far fewer and slower calls than the fleet's.
