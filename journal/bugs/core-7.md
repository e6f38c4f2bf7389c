# core-7: A paused `move --at` went ahead

- **Found by** the outside test of the core.
- **How it showed.** The bin moved at its time, 35 s after the pause.
- **Cause.** A step counted as under way from the start of its copy. The simulator's invariant had the same rule.
- **Fix.** A step with a named time is not committed during a pause, and `PlansAreObeyed` demands that. Such plans now also count against the limit of 32.
- **Cost.** None.
- **Test.** `PlanningTest.aPausedMoveDoesNotGoAheadAtItsTime`
