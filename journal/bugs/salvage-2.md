# salvage-2: a sink with many holes halted the job once for each

The fix of [J-2](J-2.md) caused it, so no release had it.

- **Found by** the outside test of losses in Kafka.
- **How it showed.** An operator had a plain sink compacted for 45 seconds. Each `accept-loss` then covered one gap in each partition, and the job halted again at once. A job that 0.5.0 ran well halted as soon as it was upgraded.
- **Cause.** The patrol took every hole for news, however old, and a partition has at most one open loss.
- **Fix.** An acceptance first searches the sinks, covers all their holes, and goes back to before the first. The holes that a sink had before the job's first patrol are only logged. [The design](../accepted-holes.md) has the options.
- **Cost.** Accepting a loss in a sink takes up to ten seconds longer. The patrol begins only once every node has been upgraded.
- **Limit.** If the sinks cannot be read within those ten seconds, a hole that the search has missed can take another acceptance.
- **Why a hole ahead of the first pass stays open.** Take one sink that had the hole before the upgrade, and one that gets it afterwards, before anybody has read that place. Release 0.5.0 recorded nothing about it, so the two look the same to every later program.
  It has to halt for both or for neither. Halting for both was the first attempt, and is this bug. Reading every sink before the job may run would only make the window shorter, and take hours.
- **After a restore.** A final savepoint's landmark of each plain sink has the ranges that its job had accepted there. The restored job excuses only those, and whatever lies between the landmark and its own first output. It has been tested only in the simulator.
  A hole that somebody accepted after the savepoint, in another job that was restored from it, therefore takes one more acceptance. A sink that the restore was told may have lost output is excused whole, as before.
- **Why other savepoints pass nothing on.** After one that is not final, its job goes on and may accept further holes, of which the savepoint cannot know. Their records are missing just as those of a new hole are.
  The restore would have to read that job's logbook, which need not exist any more, and that was not tried. An offline savepoint passes nothing on either.
- **Tests.** `SinkLossTest.oneAcceptanceFillsAllHoles` and `anUpgradedJobPassesItsOldHolesAndReportsLaterOnes`, and `RestoreLossTest.theJobPassesTheHolesThatWereAcceptedBeforeItsSavepointAndReportsOthers`.
  `SinkLossTest.itAlsoReportsOneThatComesBeforeTheLeaderHasReadThatFar` is expected to fail, since a hole that arises ahead of the first pass is only logged.
