# salvage-2: a sink with many holes halted the job once for each

The fix of [J-2](J-2.md) caused it, so no release had it.

- **Found by** the outside test of losses in Kafka.
- **How it showed.** An operator had a plain sink compacted for 45 seconds. Each `accept-loss` then covered one gap in each partition, and the job halted again at once. A job that 0.5.0 ran well halted as soon as it was upgraded.
- **Cause.** The patrol took every hole for news, however old, and a partition has at most one open loss.
- **Fix.** An acceptance first searches the sinks, covers all their holes, and goes back to before the first. The holes that a sink had before the job's first patrol are only logged. [The design](../accepted-holes.md) has the options.
- **Cost.** Accepting a loss in a sink takes up to ten seconds longer. The patrol begins only once every node has been upgraded.
- **Limit.** If the sinks cannot be read within those ten seconds, a hole that the search has missed can take another acceptance.
- **Why a hole ahead of the first pass stays open.** Take one sink that had the hole before the upgrade, and one that gets it afterwards, before anybody has read that place. Release 0.5.0 recorded nothing about it, so the two look the same to every later program.
  It has to halt for both or for neither. Halting for both was the first attempt, and is this bug. Reading every sink before the job may run would only make the window shorter, and take hours. A savepoint could pass on the ranges of a job that has been patrolled, and that was not built.
- **Tests.** `SinkLossTest.oneAcceptanceFillsAllHoles` and `anUpgradedJobPassesItsOldHolesAndReportsLaterOnes`.
  `itAlsoReportsOneThatComesBeforeTheLeaderHasReadThatFar` is expected to fail, since a hole that arises ahead of the first pass is only logged.
