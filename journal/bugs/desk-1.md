# desk-1: Idle workers beside a hot one counted as overloaded

- **Found by** the outside test of the operator's tools.
- **How it showed.** With misplaced records and one worker at 140%, `rebalance` said "Nothing to move", and the autopilot made no plan.
- **Cause.** Since views-5, the events that a source holds back counted as lag, also where another worker held back the frontier. Every decision went by that one figure. Such a source also counted its events when it read them, in bursts, so the planner took a worker that was 98% busy to have no load.
- **Fix.** A writer reports two. Operators see each stage's whole lag. Plans, pacing, placement and standbys go by the lag of lanes whose end the writer has not reached for half a second. A waiting source's events count when they are applied.
- **Cost.** One more field in the load report. A waiting source's frontier moves in jumps, and a hot writer that reaches the end between two is not overloaded for the next three seconds. What a waiting lane forwards, rejects or applies on arrival is left out of its events per second.
- **Test.** `ReportedLagTest.aSourceThatWaitsForOthersIsLateButKeepsUp` and `heldEventsAreLoadOnceTheyAreApplied`
