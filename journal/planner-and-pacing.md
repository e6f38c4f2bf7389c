# Which bins move, and how fast

**Problem.** A plan has to even out CPU and state, move few bytes, keep each lane's readers few, leave a key that is
too hot alone, and be empty when it is made again. It has a second for 131,072 bins over 1,000 writers.

## The planner

| Option | Verdict (reasoning: only the last was built) |
|---|---|
| Place every bin afresh | Moves nearly all state, and differently each time. |
| An integer program | Out of reach in a second at this size. |
| One score that blends CPU and bytes | Can leave one writer with the traffic and another with the state, both looking even. |
| **Local moves in two dimensions** | Chosen. |

Each bin weighs some fair shares of CPU and of bytes. Only a writer more than 10% from its share starts a transfer, and
a bin moves only if that lowers the sum of squared levels by a margin. Weights do not depend on placement, and the
planner runs until a pass moves nothing, so a second plan is empty by construction. `PlannerTest` checks that on 300
random clusters.

`PlannerBenchmark` has 131,072 bins in 128 lanes, with log-normal CPU and sizes drawn independently. Each cell is the
range over three seeds, as *share of bytes moved / writers a lane*. The other two rows are the same code with one
preference switched off. In every run the busiest writer ended at 1.10 to 1.11 times the mean CPU.

| | 900 writers become 1,000 | 500 become 1,000 | A tenth of the bins 4x as hot |
|---|---|---|---|
| **As kept** | 10.0-10.4% / 11.1-11.2 | 50.5-50.6% / 17.4-17.8 | 6.1-6.7% / 17.9-18.2 |
| No preference for writers in the same lane | 10.1-10.5% / 17.0-17.9 | 50.5% / 27.1-27.7 | 6.3-6.7% / 20.0-20.1 |
| Bins in order, not by load for their bytes | 13.6-14.0% / 11.8-12.2 | 52.9-53.0% / 14.1-14.3 | 12.4-12.6% / 20.8-21.1 |

Choosing by load for bytes halves what a hot spot costs. It has a price when the cluster doubles: 17 readers a lane
against 14. Planning took 48 to 151 ms, and 498 ms the first time in a fresh JVM, on a busy 32-core machine.

### Wrong guesses

- *Capping a too-hot bin at one fair share of CPU is enough to give it room.* Its writer was then nearly empty in
  bytes, so others shed their bytes onto it: it was left with 21 more bins. Such a bin now fills its writer in both
  dimensions.
- *An idle bin can count as a fixed bit of CPU.* With no traffic, that made the number of bins four times as important
  as their size, and one writer kept 1.26 times the mean state. Idle CPU is now in proportion to bytes, and bytes have
  a small floor for each bin: traffic decides, or else state, or else the count.
- *The autopilot can look at every bin every 2 s.* At full size one look took 34 to 78 ms. It now looks less often the
  more bins there are, unless a worker lags.
- *A bin costs its bytes and nothing else.* Adding a tenth to 100 workers once planned 27% of the bins for 14% of the
  bytes. An empty bin has the least CPU for its bytes, so a writer with too much state shed all its empty bins first, to
  no effect. Each bin now also costs a quarter of an average one. In the benchmark's sparse case, which has as many bins
  as that run and fewer vehicles than bins, plans went from 15.5-18.1% of the bins and 13.4-15.4% of the bytes to
  5.6-6.4% and 14.5-16.6%. The table above is from before; its bytes changed by 0.3 points at most.

### Off the leader's thread

A plan held the leader's thread for up to 355 ms, which [got leaders deposed](scaling.md). We had guessed that most of
that was copying the cluster's state, which another thread would need too. It was making an object for each bin. A
survey now copies two arrays for each lane and shares the immutable sets of bins, and the rest runs in the background.
Plans are made one at a time, and each is surveyed only when the last has been read back, so two commands at once no
longer plan the same bins.

In the coordinator's test rig with 1,100 workers and 131,072 bins, the longest duty cycle around a dry run took 2.5 to
6.6 ms of CPU for a rebalance of 905 steps (15 ms the first time), and 2.7 to 4.7 ms for a drain, against 1.2 to 2.5 ms
with no command. That is twelve calls each, on four processors of a shared machine. Storing a plan was not timed.

### Disks (reasoning, with tests)

| Option | Verdict |
|---|---|
| Share out bytes in proportion to disks | A worker with a disk twice as large would get twice the state when all disks are nearly empty, and no more memory to hold it. |
| Only refuse a move that does not fit | The full worker looks like the best partner for ever, and the others never even out among themselves. |
| **A disk counts only where it binds** | Chosen. A writer whose fair share would not fit counts as that much smaller, like a slow one, and every move is checked against the room left. |

State may take 70% of a disk, since merges need the rest. `PlannerTest` checks on 300 clusters with random disks that no
plan passes that, and that a second plan is still empty. A drain that does not fit is refused whole: half a drain would
leave the operator with a worker that cannot be stopped and others that are full.

### A worker that comes back (reasoning)

It used to stay empty, so a rolling restart ended with one idle worker, and each false eviction shrank the cluster.
Filling every empty worker would be simplest, but an operator who adds a hundred wants to see one plan first. So only a
worker that the coordinators knew before is filled, and only that worker: nothing else is rebalanced. It waits 15 s, and
four times as long for each further return, or a sick machine would be given bins and lose them again and again.

### Unequal workers (reasoning)

The planner's hosts are threads, so thread counts need no rule. Speed is harder: a lightly loaded writer works in small
batches and so pays more for each event. Calling that slow would take bins from the idle and give them to the busy. So
a writer counts as slow only if it is at least half busy and pays 1.5 times what the cheapest quarter do, and none
counts as fast. A saturated writer's CPU says only "full", so its bins' demand is scaled up by how fast its lag grows.

## Pacing (reasoning; not yet measured against a fixed rate)

A fixed rate is wrong at peak or wrong at night. Each worker has a share of its limits, on copy rate and on steps
copying at once. It starts at a quarter (64 MiB/s), grows by half each second in which p99 stays within 25% of its
usual value, and halves otherwise.

- **The floor is a sixteenth**, since a move is often the cure for the latency that would stop it. At 16 MiB/s a
  gigabyte drains to three workers in about 21 s.
- **The cluster's share halves only if most workers suffer**, which points to the store or the log. Otherwise one slow
  worker would slow every step.
- **A step counts only while it copies, and only against its destination.** The source does no work for a move, so a
  stuck source holds its own bins and nothing else.
- **Usual latency is learned five times more slowly during moves**, or their harm would soon look usual.
- **A step under 32 MiB counts as a quarter.** Its cost is its replay, and steps that run together share one.
- **Steps begin some time apart even at the top pace**, since [a burst of small ones](small-moves.md) is over before its
  harm is known.

A plan's expected time was its bytes at the starting pace, and so two to three times too long: 5 to 7 s for drains that
took 3 to 5, and 11 to 14 s for refills that took 3 or 4 (partly from files that were still on the disk).
It now follows the pace as it would grow, unless moves are
hurting that worker, and adds 1.3 s for the last replay.

## Steps keep no state of their own

The cluster's ledger holds a plan and how each step ended. All between is read from the lane's ledger: pinned means
following, and a newer tenure means assigned. A follower that no step or standby wants is dropped. So rolling back is
only forgetting a step, and a new leader has no recovery code that the old one did not run all the time.
