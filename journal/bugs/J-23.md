# J-23: a resize failed for an input that broke the job

- **Found by** a reading of the manual.
- **How it showed.** The resize failed if such an input was rejected meanwhile. No result was wrong.
- **Cause.** The two layouts judge such an input apart, so the successor's state may differ.
- **Fix.** The leader begins the resize again from a new savepoint, at most three times. Each try needs an incarnation whose topics nobody has, and only the command lists the topics.
  So the run records how many of the next numbers were free (`ResizeRun.spares`).
- **Cost.** One field, from format 6 on. The work of each try is done again.
- **Test.** `BreakingInputInResizeTest.theResizeBeginsAgainIfItIsRejectedInBothLayouts`.

## What is left

A leader that is replaced while it divides the state leaves all of that work to the next. The resize still ends by itself.
A restore's shards could record progress, but each shard reads every share that has any of its keys, so every healthy resize would read the state several times. We did not build that.
`OpenMoveBugsTest.aNewLeaderUsesWhatTheLastHasDivided` is expected to fail.
