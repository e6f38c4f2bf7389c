# K2-47: Smaller faults of placement and clean-up

- **Found by** reading the manual and the journal.
- **How it showed.** A leader that took over [just after `accept-loss`](../gone-back.md) gave all 248 bins of a rig to one of three workers.
- **Cause.** Every writer ends at an acceptance, and only the leader that made it knew to wait for their successors.
- **Fix.** A new leader finds the acceptance in the logbook. If that is under a minute old, it waits for the successors of the writers that it had heard before then.
- **A second cause.** The rig's workers then got 43, 103 and 102 bins, with or without a change of leader, and the test asked only for half a share each. The halted lane's bins were dealt out
  in equal parts, as after a failure, though only their former owner was short. A lane with no owner at all now tops up the threads with the fewest. That alone gave 29, 110 and 109, until a thread's count included the bins of its writer that is yet to be evicted. The test demands 82, 83 and 83. Neither fix was run on a cluster.
- **Cost.** Such a leader places and evicts nothing for up to 5 s. One writer may have to load all of a halted lane, where several shared that.
- **Test.** `PlacementAfterLossTest`

## A drain just after an election

- **How it showed.** In a rig, one of three workers got 60 of 62 bins.
- **Cause.** Bins that a new leader had not heard of weighed nothing, and one report stood for an exchange's two minutes, whether or not it held a closing.
- **Fix.** A plan that empties a worker counts the time that a bin's reports do not cover at its stage's average, and likewise the size of an unreported bin. It was not run on a cluster.
- **Cost.** Such a drain underrates a hot bin: a source's for 8 s, and an exchange's for up to two minutes. Rebalances and relief go by the raw figures as before.
- **Test.** `FirstDrainTest`

## A seed's files stayed for good

- **Cause.** The seed's writer is in no ledger, so it never counted as gone. `verify` needs those files, and finds them by the ledger's first record.
- **Fix.** Once that record has been trimmed, they are collected like an evicted writer's. The janitor's report of the trim has no test, and was not run on a cluster.
- **Tests.** `NeedsTest`, `BackendTest.aSeedThatHasBeenReplacedIsCollectedOnceItIsGivenUp`

## Not faults

The autopilot undoes manual placement, as the manual says. `verify` refuses a seed with timers, windows or output, which `seed` does not write.
