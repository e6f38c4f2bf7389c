# Committing only what a destination can carry

**Problem.** The leader gave bins to an overloaded destination after ten seconds, and committed all of an overloaded owner's ready steps at once. In a drain of 100,000 bins, the
destination then owned tens of thousands of bins that it could not catch up with. Their output waited, although their old owner could have sent it.

| Option | Verdict |
|---|---|
| Add up the bins' estimated load | It is kept for previews only. A thread with little to do works in smaller batches, so its events look dearer than they would be. |
| Let following be the proof | Chosen. A follower does all of an owner's work but the sending. |
| Only hold the step | Its follower would go on competing with the destination's own bins, and steps that are too much together would never be tried alone (reasoning). |
| Drop the follower | A large bin would be copied again for each try. |

So a step that is too much is *set aside*: its bins run as standbys do, and such steps are tried again one at a time. A rebalance's step is rolled back if it fails that second try, so that a
later plan can use its bins. This deleted the forced commit and `Member.burdenUntil`.

**Seen.** In one [light run of M3](busy-bins.md#whole-runs) on a starved machine, `status` said for about 45 s that capacity was short, while steps went on slowly. The drain then ended.
The change was not timed by itself.

**Price.** A drain now waits for as long as [no worker has room](bugs/J-22.md), and so do the bins of a worker that wants to stop. The lag of a slow broker looks like a lack of capacity too.

## Steps and their limits in 0.5.0

If the owner is overloaded, the step goes at the top pace. It is committed once the destination has the files, is gaining on the lane (`CatchUp`), and is at most twice as far behind. Following
further would be wasted, since the output from the owner's place on is still to be sent.

Following is also the test of what a destination can carry. If its own bins fall ever further behind, or its followers have come no nearer for ten seconds, its steps are *set aside*. It keeps
their bins as it keeps standbys, in its spare time. `Mover` then tries one of those steps at a time, whenever the destination keeps up with its own bins.

A step is a range of one lane's bins, with at most 128 MiB to copy. It usually has up to 256 bins. In a stage of very many bins it has up to 1,024, as long as those are
at most a hundredth of the stage's bins and of its load. Steps that share a replay are ready together. Unless they have a planned time, no further one is committed while
256 bins are changing hands between the same two writers, since their tenures start one by one. That holds for an overloaded owner too.
