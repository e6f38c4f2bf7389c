# K1-44: the simulator's invariants were eased

**Found by** reading the journal. The stricter forms found no bug in the product. A sweep for a failure of the first form of `AgreedTimeHolds` found only [seeds-3](seeds-3.md) and [seeds-4](seeds-4.md), which both forms notice.

| Invariant | Now |
|---|---|
| `SchedulesRunOnce` | It runs where the cluster's ledger goes back too, and forgets just the records that were lost. Its first form counted a plan that no longer existed. |
| `FrontiersStopAtHandoffs` | It skipped earlier owners, since its first form held them to their successor's handoff. Each is now held to its own, and nobody may report a bin that it never owned. |
| `FirstStageWaitsForNobody` | A read of a slow disk can take 5 s, and is no wait for another process. That time now passes with the others already paused. |
| `AgreedTimeHolds` | Unchanged, by argument: none of about 4,900 seeds without faults needed the exemption. The operator gives as little as 700 ms of notice, and a bridged lane may be 1 s ahead of the clock, so its output may have passed the named time before the command. The exemption is wider than that: it does not look at the notice. |
| `PlansAreObeyed` | Unchanged. Its first form forbade copying before a plan's start, which the manual promises from at least a minute before. No simulated plan starts that far ahead, so only `PlanningTest` bounds it. |
| `BridgeRejectsEachOnce` | Unchanged. A follower may hold the reject of a record that was removed before the owner read it. It cannot be sent with a time before the release, so it bears exactly that time. |
