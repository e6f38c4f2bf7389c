# K1-42: two rules that no test guarded

**Found by** [removing each rule](../simulation.md#every-mutation-for-030) for 0.3.0. Both were right, and each now has a test that fails without it.

| Rule | Test | Without the rule |
|---|---|---|
| A timer's output has the offset of the record that made it due | `TimerBurstTest.aTimersOutputHasTheOffsetOfTheRecordThatMadeItDueThoughLaterOnesHavePassedIt` | Offset 3002 for 3000 |
| A bridge's successor counts rejects from the current checkpoint | `BridgeLaneTest.aSuccessorCountsRejectsFromTheCheckpointAndNotFromWhatItHasRead`, by handoff and by takeover | Ordinal 3 for 1 |

**Left.** `EditsTest` checks that a mutation's text is still there, but not that the result compiles. All 153 did when these tests were added.
