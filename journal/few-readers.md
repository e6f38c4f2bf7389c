# Few readers for each lane

## The problem

A worker that owns or follows one bin of a lane fetches the whole lane. [Among 48 machines](a-tenth-of-the-size.md#a-second-run), a worker's traffic went from 1.8 to 5 MB/s after a drain, and one trio's links filled.
The number to keep down is that of *pairs* of a worker and a lane that it reads. Its least is about one for each worker.

`sim.large.ScriptedRun` plays that run's phases in the simulator, with four workers to a lane, and counts the pairs. Reading the code beside it gave five sources.

| Source | Why |
|---|---|
| Standbys | An owner's bins always had three. A lane that was down to three owners got an outsider, who stayed for good. So did one that was chosen while a neighbour was busy for a second. |
| A drain's copies | They went in runs of 8% of a share, so one drained worker could give its lane a dozen readers. |
| A rebalance | It brought every worker within a tenth of its share. Differences between whole lanes can be evened out only across lanes, a few bins at a time. A new worker among 400 would take a little of ten lanes. |
| Trials | A demoted worker was given bins to follow in every lane that it did not read, until it had as many as an owner. |
| Takeovers | Bins without a standby went to eight workers, however few they were. |

## The design

A lane is *wide* if it has the work of 2.5 workers or more. A worker is a *guest* in a lane if it has more of its work in another.

- **A lane's owners stand by for each other** if each has at least two others that are far enough away. One that has been busy for under ten seconds is waited for. A standby from outside is dropped once one of them is warm. Racks still come first.
- **A rebalance levels each lane among its owners.** A lane gets another owner only for a worker that is then more than a quarter off its share. That slack shrinks to a tenth as a fair share goes from 40% to 45% of a thread.
  A new worker joins one lane. Guests give first, and leave altogether where the others can take their bins.
- **A drain fills the lane's readers first,** to 1.5 times their share while they stay under 40% busy, or 1.25 times under 60%. An outsider then takes as much.
- **A trial has one lane,** and a takeover brings in one outsider for each third of a share or 64 MB.

The planner's rules hold from twelve threads on, if most work is in wide lanes. In a smaller cluster, standbys alone have most workers read most lanes.

## Measurements

These are one run of each in the simulator, with a worker's events taking 20% of its time. Each cell has the pairs in the source's lanes, and the most lanes that one worker read.

| After | 400 workers, before | Now | 48 on hosts that stutter, before | Now |
|---|--:|--:|--:|--:|
| The start | 400; 1 | 400; 1 | 48; 1 | 48; 1 |
| A tenth is drained | 402; 2 | 360; 1 | 58; 3 | 45; 2 |
| It gets its share back | 508; 6 | 402; 2 | 80; 4 | 48; 2 |
| A kill and a slow worker | | | 90; 8 | 49; 2 |
| Two rush hours, with the autopilot | | | 110; 10 | 68; 3 |
| 5% are lost | 515; 7 | 385; 2 | 111; 10 | 67; 4 |
| A minute later | | | 114; 9 | 62; 4 |

The input's bytes were fetched 8 times at the start, since the simulator counts an owner's reader and a standby's apart. In the last minute of the 48 it was 14.7 times before, and is 9.3 now.
The pairs in the exchange's lanes went from 48 to 98 among the 400, and now end at 44. The 400 had 40 bins each, and the 48 had 327. `FewReadersTest` and `PlannerTest` hold the rules. 
In one run on 400 machines (0849ce51), the median worker fetched 1.5 to 1.6 MB/s from the steady phase to the slow broker's. Pairs, as estimated from bytes, were 479 when steady, 548 in the return and up to 601 after it. That run had no control.

## What it costs

- A rebalance of a large, lightly loaded cluster leaves workers up to a quarter off their share, and not a tenth.
- A lane that loses two owners to demotion leaves the others with twice their load. The fullest of the 48 had 835 bins, against 605.
- **Rush hours were worse.** Whole lanes had four times their load, and the scores' p99 was 1,488 ms, against 1,102. A hot lane's standbys are its own hot owners, so its bins have to be copied. Scattered standbys had helped by chance.

## What went wrong

- Each tier of standbys first judged for itself which followers were needless. Where a rack needed an outsider, two tiers kept different ones, and a bin had three standbys for good. The simulator's seeds found it.
- Gathering guests and evening out undid each other in small uneven clusters, so a second plan was not empty. A plan now gathers a few times and evens out last, and an even cluster is left alone unless a tenth of its pairs can go.

## What is left

Guests that the autopilot has brought in stay until a rebalance, which can be [daily](../docs/operating.md#daily-rebalances). Gathering them unasked would move bins back before each next rush hour.

## The brokers that are set apart

One trio in four was set apart for exchanges, and at least one, which is half of six brokers. In the run above those sent 12 to 42 MB/s, and the others 191 to 318.
It is now one in six, and none below 18 brokers.

The share at 60 brokers is judged by counts, and was not timed. [With 400 workers](where-the-time-goes.md), exchanges had 19,600 of 51,000 appends a second. With [the relay's](relay.md) fewer batches that should be about 7,800 of 39,000.

| Brokers apart | The most source lanes that one leads; that a trio holds | Its appends a second | The most exchange lanes that one leads | Its appends a second |
|--:|--:|--:|--:|--:|
| 15 | 3; 7 | 940 | 2 | 650 |
| 12 | 3; 7 | 940 | 2 | 650 |
| **9** | 2; 6 | 630 | 3 | 980 |

The busiest broker has as many appends either way, but a source lane has about ten times the bytes, with its windows. A slow leader now delays the scores and windows of at most 2% of the keys, and not 3%.
Alerts wait for every lane of both kinds, so any slow broker delays them whatever the share. An existing job keeps its placement until `place-partitions` is given.
