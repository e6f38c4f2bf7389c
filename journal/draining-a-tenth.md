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

## Tracing that run in the simulator

`sim.large.ScriptedRun 48 82 100 0.2 SEED steady:20 steal:45 busy-store:5 drain:40 return:40` gives a fifth of the hosts stops that take up to 40% of their time, and has the store answer in half a second.
With a prompt store and short lanes, no drain took over 3 s. With the busy one, all four symptoms came back. That the real run had the same causes is inferred.

| Symptom | Cause | Change |
|---|---|---|
| The slow drain and return | A busy store makes a writer's checkpoints up to six times rarer. A step that copies waited for the end of that rest, for up to 25 s. | A bin that loses its cover is checkpointed within 2 s, once, at a point that differs by writer. |
| Copies in a drain | A plan counted only on warm standbys, and one on a stuttering host is often a little late. | It counts on any that has the files. |
| Handoffs that fell back | All were demoted workers' reliefs, which [release where they stand](early-reports.md) on purpose. No step of a drain or a rebalance fell back. | None |
| Many demotions | A few stops in a row look like a stopped worker, and among shared hosts there is always a next worst. | See below. |

| Seeds 1 and 2 | The drain, s | The return, s | The most demoted at once |
|---|--:|--:|--:|
| Before | 15.6, 27.3 | 19.0, unfinished after 40 | 6, 7 |
| After | 4.8, 3.1 | 6.0, 7 | 5, 5 |

The changes were not timed apart. Both rows have the placement of [few readers](few-readers.md).

### Stutters that are borne

Two runs on twelve machines with 2.9 GB a worker showed what a demotion costs. One drain got three unharmed workers demoted in each, and 13 and 26 GB were copied where 5.8 would have done.
Five of the eight stutters in their logs that were no planned fault had stops of only 26 to 35 ms, while every worker's p99 was about 120 ms or more. The writers were waiting for a core beside their own copies.

A stop still counts from 20 ms, but that is now multiplied by:

- the workers' median p99 over `latency-target`, if that is more than one;
- three, for ten seconds after the worker has fetched files;
- one more for each thirtieth of the writers that is demoted, besides the first.

None of that excuses a thread that has been denied half of its last second. Only the last factor was in the runs above. The first two are tested on the model of `ControllerTest`.

### At full size

One run on 400 machines had these changes (0849ce51). The drain's last handoff came after 15 s, and the rebalance's 397 steps ended within 7.9 s.
**Demotions are still the trouble.** There were 57 in the run, some for stops of 25 ms. Fourteen further plans, reliefs and refills by the look of their steps, followed the rebalance within 40 s, and six steps were under way at the phase's end.
In the drain's phase, 39 workers that were not drained gave up 1.9 GB, beside the drained 4.1. Each bin that leaves a drained or demoted worker needs a new standby, and so does each that it stood by for. That would about account for the 11.7 GB that were copied.
The next step is to keep a mildly slow worker as its bins' standby, so that its demotion copies nothing. It was not built.

Four living workers were evicted there, since a takeover was taken to need about 500 ms. It is now taken to need at least ten times the workers' median p99, and nobody is evicted while a quarter of the others wait for Kafka. That has run only in the simulator.
