# J-32: Windows can pass twice their p99 in a plain drain

**Open.**

- **Found by** the benchmark P1, in which the fleets' windows reached 2.07 and 2.25 times. It was listed in a reading of the journal.
- **Cause.** Partly that each remaining thread closes a third more windows, in less spare time. With no cost for the engine's own work, the simulator gives 1.4 times in the move and as much after it, on threads that were 30% busy. The 2.07 was likewise of the time after the move.
  The rest is not traced. Copies for new standbys may fall into a closing, and a bin that changes hands within half a second of one has few drafts.
- **What was tried.** [The fix of move-1](move-1.md) takes the copies out of the handoffs, but not out of closings. [Our runs](../moves-on-a-disk.md) were too noisy to judge windows.
- **Test.** `LatencyInMovesTest.itHoldsForWindowsThatCloseOnThoseThreads` is expected to fail, but needs busier threads than P1 has. `experiments/move-latency/on-disk` times windows, with a control on three workers.
