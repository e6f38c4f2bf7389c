# move-1: A plain drain can double p99

**Open** until the runs that showed it have been repeated on a quiet machine. One of the costs that the trace found is gone.

- **Found by** the outside test of moves, with the fleet job at 250,000 events/s and all files on a disk.
- **How it showed.** A drain and the rebalance after it raised the scores' p99 by 2.6, 1.7 and 1.9 times in three runs. `experiments/move-latency/on-disk` gave 1.7 to 2.2 times in four drains at half that load on a crowded machine, and 1.0 and 1.2 times on a calmer one.
- **Likely cause.** Two costs fell into the first seconds of the handoffs. The leader dropped all of the drained worker's standbys at once, and each bin that it handed over too. So that worker swept its memory while it still answered, and the others checkpointed and copied half of the state. At the same time, each worker's first move discarded compiled code. [The trace](../moves-on-a-disk.md) has both.
- **Fix.** A drained worker goes on standing by until it has handed over its last bin, unless it lags or is stopping (`Followers.mayStandBy`). Bins thus keep a warm standby during the handoffs, and the copies follow them.
- **Cost.** The standbys are replaced later by the length of the drain, in a somewhat shorter burst. A takeover during the drain may give bins to the drained worker, which then hands them on.
- **What remains.** The compiler's work in a worker's first move, for which two attempts failed or could not be timed. A rebalance still copies bins while it hands others over. No wait for the disk showed, so we cannot say why files in memory gave 1.25 times.
- **Tests.** `StandbysTest.aDrainedWorkerStandsByUntilItsLastHandoffAndOnlyThenIsAnythingCopied` and `binsKeepTheirStandbysInADrainAndItEndsAlthoughTheDrainedWorkerTakesSomeOver` fail without the fix. None is expected to fail for what remains, since that is processor time, which the simulator does not charge.
  A test could count the copies that overlap a rebalance's handoffs, but no run has shown that those raise p99, so it would not show this bug.
