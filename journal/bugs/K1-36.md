# K1-36: `moves` keeps a wrong result that an old release recorded

**Open.**

- **Found by** [the outside check](../outside-check.md), with seed 14736 at b9c87c5.
- **How it shows.** A step that had moved two bins stayed listed as rolled back after an upgrade from 9b4b55e. A step that an old leader committed and a new one ends is shown as completed by a takeover.
- **Cause.** A result is shown [as it was recorded](../step-results.md).
- **What was tried.** No fix was tried for results that are already recorded.
- **Test.** `MoveTest.newLeaderReportsTheHandoffOfAStepThatAnOldReleaseCommitted` is expected to fail. It shows the step that a new leader ends.
