# Draining a tenth

**Problem.** A tenth of 400 workers took 38 s to drain, for a copy that needs 2 s. A tenth of 48 took 17 to 19 s, for 283 MB.

## Where the time went

A simulated cluster in the fleet's shape drained every tenth worker, and printed what the steps waited for. `sim.large.ScriptedRun` has since replaced that tool.

| Suspect | Evidence | Verdict |
|---|---|---|
| The budget for moves | With a store that answers at once, 20 workers at 70,000 events/s were done in 2 s, and 400 at 4,000 in 3 s. At the slowest pace a tenth's handoffs cost 8 s, and closings may add half. | Not the cause, which had been our guess |
| Making the plans | Each drain is planned by itself, over all bins. That took about 0.14 s for 131,072 bins, by the simulator's profile, or 6 s for forty. | Some of it. Left |
| Steps that copy | A standby took only up to 1.1 times its fair share, though it takes a third of its owner's bins in a failure. Among 48 workers, 283 of 550 MB were copied for that reason, or because a standby was demoted. | **The cause** |
| Their wait for a checkpoint | Such a step waits for up to 25 s. Half of 40 workers ended at 27 s, and all five of 48 within two seconds of each other, while the store's machines were 77% busy. | Its mechanism, by inference. The steps' own times were not kept |

## What was changed

| Change | Gain |
|---|---|
| **A standby takes a drain's bins up to 1.5 times its share,** if its own bins then take at most 40% of its time. It computes them already. | In `PlannerTest`, a drain of one worker in forty copies nothing, where it copied three fifths. No worker begins to read another lane, which had added 40% to the appends of scores. |
| **After 6 s without a checkpoint, one destination at a time may replay a lane.** | A step whose standby is unfit waits 6 s and not 25. [Letting all of them go after 8 s](fifty-workers.md#a-drain-replayed-its-lanes-from-minutes-ago) had raised the workers' traffic 18 times. |

The price of the first is that three workers have a third more than their share until a rebalance, so their closings take longer.

## On 48 machines

Five workers were drained, once for each build, on shared machines, with every output right. The builds differ in much else too.

| | To copy, MB | Half of the workers were empty, s | The last, s | Scores' p99, ms: steady; in the drain |
|---|--:|--:|--:|---|
| Before (8a891422) | 283 | 17 | 19 | 123; 173 |
| After (77db9344) | 68 | 3.8 | **22** | 94; 145 |

**The target of 15 s is missed.** Two workers had a third of their state to copy, and the last was one of them. Four workers were seen demoted in that phase, and the store's machines were idle for only 24% of it. What those steps waited for was not traced.
Of 66 handoffs, 17 fell back, against none before. Slow workers now release where they stand, which may account for them. The rebalance back still had four steps left after 40 s.

## What is left

- Each holder of a bin fetches its whole lane. Drains, reliefs and new standbys scatter bins over lanes for good: a worker received 1.8 MB/s at first, and 4.1 to 5.1 after the drain. `Evacuation` and `StandbyPlacer` only lean towards a lane's readers.
- A checkpoint at once for every bin that loses its cover would save up to 5 s more. We did not build it, since a lost rack would set off all of them together.
