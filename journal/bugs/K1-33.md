# K1-33: Promise 4 breaks for windows' outputs

**Open** on nearly full threads. See [K2-39](K2-39.md), and [K2-38](K2-38.md) for the runs.

- **Test.** `LatencyInMovesTest.itHoldsForWindowsThatCloseOnThoseThreads` is expected to fail.
