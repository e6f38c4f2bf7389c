# lanes-2 and J-16: partitions that are added to a source by hand

It was known from reading the code, and the outside check of promises then showed it in four of four runs: 3 to 173 answers lacked acknowledged earlier input of their keys.
A node learns of new partitions within 5 s, and a producer may use them sooner. The job then stopped with no way on under load, and a savepoint waited for ever (J-16).

The cause was that `Routes` made the growth a permanent gap in the whole topic. The leader saw no loss, so nothing failed the savepoint, and no lane could replay.

A first version offered any job's start as a point before the stop. That start has no landmarks, so a restored job that had also lost saved input went back to state which held it. It now has only the start that its savepoint's landmarks vouch for.

A halted lane has no writer, so at first nobody reported that its source had then been deleted, and `UserFaultsTest` failed. The leader's `TopicWatch` now does.

## The fix

The first wrong answers cannot be prevented, so they are abandoned, as after a loss.

1. A grown source stays readable. Workers halt its lanes, and the leader records a `Sighting` that halts all lanes and fails any savepoint. No savepoint is sealed before the partitions have been counted again.
2. `accept-loss` picks a time (`Growth`): the first stamp in a new partition, or 5 s before the sighting if that is earlier, in case a broker's clock is wrong. It goes back to a point whose checkpoints and seal precede that.
3. The time is the `Stop` of each lane's `Rollback`. The lane's ledger turns it into a pause, and replaces that only by a final savepoint at the same time. So no new leader, cancellation or further loss lets a lane pass it.
4. The operator takes that savepoint and restores it. A restore reads new partitions from their start.

The ferries go on past the stop, so the savepoint takes the bridges' offsets from the point. No seals are taken meanwhile, which keeps that point for a further loss.

It costs some seconds of abandoned output, and the pause of a restore. Each savepoint waits for one more description of its sources.

| Option | Why not |
|---|---|
| Ask for the partitions before each step of time | It adds a round trip to every event, and a broker's description can itself be stale. |
| Add lanes in place | It renumbers the ledger's partitions, and moves keys between bins. |
| Give `accept-loss` a folder, and order the savepoint with the rollback | A savepoint that fails or is cancelled would let the lanes go on. The stop has to exist by itself anyway. |

## An upgrade that only some lanes have begun

A savepoint needs all lanes in one version. At first the stop moved only to before an upgrade that was due within 10 s of it, so the savepoint failed if a lane heard of one later still.
It now also moves if any lane's checkpoint or report shows no beginning before the stop (`LaneVersions.mayLackAt`), as long as a point precedes the upgrade.
That abandons the output since the upgrade, which the restored job sends again. `GrownSourceTest.aLaneThatBeginsAnUpgradeAfterTheStopDoesNotFailTheSavepoint` shows it.

## What is left

- A job with no whole point from before that time can keep its state if all of its newest checkpoints precede that time (`RestoreLossTest.aGrownSourceHasAWayOnWithoutAnyPoint`).
  Its savepoint then has the bridges go on from their beginnings, unless a point still holds for them.
  Otherwise it needs an earlier savepoint. That is a true limit: the state that is left has had a key's later records without the earlier ones, and no state from before them is left to compute it from.
- If a lane begins an upgrade after the stop, and no point precedes that upgrade, the job needs an earlier savepoint too. Its other lanes then have no state from before the new version.

`GrownSourceTest` shows it in the simulator, and `going-back/resized RELEASE wait:10 grow:4 back restore:4 check` on a real cluster.
