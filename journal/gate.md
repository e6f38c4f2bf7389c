# Well-placed events wait in the log

## The problem

Under the default partitioning, an event may run only once a frontier says that no other lane holds an earlier record of its key. Every event waited for that in its bin's agenda.
It was copied twice, it could pass no closing, and after an outage the whole backlog became state, since frontiers are appended behind it.
[An earlier attempt](agendas-in-blocks.md#why-well-placed-events-still-wait) stopped at the lane's time, which has to be the same at each offset for all holders of a bin.

## What was built

The cursor stands at the first event that no frontier has passed, and a `FrontierGate` reads on: in the fetched batches, or with a second reader if those are not enough.
It reports the lane's stamp from there, so the frontier comes without any event being stored. The first of two things that it finds decides:

| It finds | The event |
|---|---|
| A frontier past the event's time | Runs as a declared source's does: in blocks, sweeps and detours, and ahead of a closing. |
| An *obstacle*: a misplaced record, a copy, a record to reject or an upgrade | Goes to the agenda, as before. |

A cursor always awaits that verdict, which therefore follows from the lane alone. So the lane's time is again the same for all holders, and at an obstacle it is what it always was.
No result or digest changes, and the reference is as it was. But a holder of 0.6.0 would come to other times at the same offsets, so the gate begins with the seventh rules.

| Choice | Rejected | Why |
|---|---|---|
| Always await the verdict | Run early whenever a frontier happens to be in sight | Followers drop output by its offset. One that had run early would drop what its owner's checkpoint only holds as waiting. |
| Checkpoints record `keptThroughMs` | Asking each bin's agenda | A copy can be ahead of the lane's stamp, and go after an event of its millisecond. The verdict must not depend on which bins a cursor has. |
| The gate dates records with `Stamps` of its own | A stamp in doubt is an obstacle | A topic that was filled before the job began ends in a leap, so all of it would become state. |
| A handoff's record is no obstacle | Keeping the handoff's time as it was | A move just after an outage would have turned the backlog into state. |

Earlier rules did not record the times of waiting copies. A lane that gains its gate therefore keeps events for ten more seconds, which is twice what clocks may differ by.

## Catching up

`bench L4 --scale 0.3` and `bench T1-long --scale 0.3` ran side by side on eight processors each, beside two other clusters, with old and new in turn. That is a backlog of 12 million events, and every output was checked.

| | Before | With the gate |
|---|---|---|
| Seconds from the launch to 95%, declared | 31.4, 22.5, 22.7 | 24.5, 24.2, 21.9 |
| The same with the default | 39.9, 29.4, 27.3 | 28.5, 25.0, 24.7 |
| **The ratio** | 1.27, 1.31, 1.20 | **1.16, 1.03, 1.13** |
| A writer's ns an event from 30% on, default over declared | 1.04, 1.32, 1.29 | 0.95, 0.95, 1.05 |
| Peak memory over the declared run's, MiB | 671, 724, 525 | 4, 195, 209 |

Starting and the prefill take about two thirds of those times, which flatters both ratios. A declared source's writers took 1,837 to 2,383 ns an event, and 1,887 to 2,559 before.

A real outage of 300 s at 8,000 events/s, on four starved processors, showed no gain. Output was prompt 53 s after the workers' start, and 49 s before. State peaked at 130 MiB, with a worker's bins moved, and at 97 before. That backlog probably fitted the agendas' memory, and a larger one was not timed. Both runs passed `verify`.
In the simulator, `GateTest` has no event of such an outage reach an agenda.

## The wait of a fresh event

`experiments/gate` has a patch that notes each step of a frontier, and `split.py`. These are three runs of `bench L3` and `bench L2-any` at 25,000 events/s, on 8 and 12 processors.
Each cell has the mean of the middle tenth in ms, and then of the slowest hundredth, from the run in which the host stole nothing. The other two runs' middles were up to 3 ms longer in a part.

| From the event's fetch | `replicated` | `synced` |
|---|--:|--:|
| Until every lane has fetched a later stamp | 6.4; 14.6 | 9.8; 15.8 |
| Until the leader has all those reports | 4.5; 12.9 | 3.1; 3.7 |
| In the leader | 2.4; 5.0 | 3.0; 7.7 |
| The frontier's way to the broker | 1.3; 4.9 | 2.0; 8.8 |
| Its replication and fetch | 3.8; 9.5 | 6.5; 12.2 |
| **In all** | **18.4; 46.9** | **24.4; 48.1** |

The gate shortens none of these. It takes out the wait for closings, which is in the tail. These runs were in turn, with files on a disk:

| Scores, ms | Declared | Default, before | Default, with the gate |
|---|---|---|---|
| `replicated`, steady, 40,000 events/s on eight full processors: p50 | 24 to 41 | 40, 48, 39 | 54, 34, 30 |
| That over the declared median of the same run | | 1.18, 1.75, 1.54 | 1.32, 1.35, 1.25 |
| p99 | 65 to 250 | 293, 131, 164 | 189, 86, 85 |
| `synced`, 25,000 events/s on 12 processors, p99 in a drain's own seconds | 59 to 111 | 130, 133, 200 | 194, 142, 92 |
| The same with the 30 s after it | 52 to 72 | 152, 114, 136 | 164, 107, 90 |

The host stole a tenth of the time in the gate's first `synced` run. All three failed `verify`, which then had the fault that is described below. A small drain passed once that was mended.

**L2 is missed.** The ratios under 1.5 come from full processors, which slow the declared source too. With trips of fixed lengths in the simulator (`GatedScores.java`), a score takes 30 ms against 11, or 58 against 23.

| Attempt on the median | Result |
|---|---|
| Wanting a frontier for the newest events too, so that several are under way (`newest-wants.patch`) | In the simulator p50 went from 30 to 30 and from 58 to 56, and p99 from 41 to 39 and from 80 to 77, for 1.8 and 2.5 times the control records. Not kept. |
| Reports every 2 ms, and frontiers that skip the log | [Tried for exchanges](relay.md), where they cost the scores more than they gained. |

## What stands in the way

- **The first part is the producers'.** Each lane has to show a later stamp, which takes about one interval between batches. With the reports it is already over half of a declared score's median.
- **A frontier that skipped the log** would save the last two parts. But the verdict would then depend on records that are not yet in the lane. Rejects and forwards would first need their own stamps as their times, which changes results.
- **One misplaced record still turns the backlog before it into state,** in its own lane, and the whole backlog in its home lane, where the copy comes last. The gate would have to forward such records, and take copies early. That needs the same change of times.

## Planted faults

Running an event of a frontier's own time fails seed 1, passing an obstacle fails seed 11, and running ahead past the last frontier fails seed 136. Ignoring `keptThroughMs` failed none of 170 seeds, so `GateTest` has a scene that it fails.

## Wrong guesses

We expected no checker to need a change, since no result does. But a handoff at once ends at the lane's time where its record lies, and that is now later.
The simulator's invariant showed it in 2 of 400 seeds. `verify` has the same rule, and we found that only when three drains failed their check.
