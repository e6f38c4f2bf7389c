# K2-42: A large bin stalls at cold cells

**Open** for bins without [strands](../strands.md), and for events that those do not let pass.

- **Found by** `bench M2-40g`, whose bin [stood still for 293 ms of the median second](../full-density.md#one-bin-of-40-gb).
- **Cause.** A bin's output is in order, so one cold cell holds up all of its keys.
- **What was tried.** No fix for 0.4.0. Cuts, scans and `verify` [rest on that order](../crowds-of-timers.md#why-the-order-was-not-relaxed).
- **Test.** `LatencyInMovesTest.aColdCellHoldsUpNoOtherKeyOfItsBin` is expected to fail. It shows the wait itself, with no move.
