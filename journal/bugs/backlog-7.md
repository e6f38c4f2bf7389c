# backlog-7: A job with large state does not catch up after many faults

**Two causes are fixed.** At ede138d9, output resumed 45 s after the last fault of seed 9, but that seed now draws other faults, and the run failed for [clocks-8](clocks-8.md).

- **Found by** `chaos --job operators --seed 9` at 7e1b9321, at its default 4,000 events/s on 16 cores. The simulator's tests ran beside it at a low priority during the faults, and for two thirds of the wait after them. Two earlier runs on starved cores did not resume in time either.
- **How it showed.** Two minutes after the twentieth fault, three of four workers were 120 to 154 s behind and losing ground, with threads about 80% busy. Steps waited for capacity. All 1,670,287 inputs were counted once in the end, and every output was right.

We traced it on six cores of a machine whose load was three to six times its cores, so the four writers got about 1.7 cores in all. Profiles showed nothing unusual. The lanes' ledgers did.

## Bins in a backlog got no checkpoints

For five minutes, nearly only bins with a cursor of their own were published. In a source that waits, a frontier makes many events due, and a slice nearly always ends amid those. A checkpoint needs a cursor that is between two records, and only looked for that once in each cycle.
So each move or takeover replayed minutes of input. That probably also explains "checkpoints stayed damaged", since a file that no disk has stays needed until two newer checkpoints replace it.

A cursor that a checkpoint waits for now stops at the first such place, for the rest of one cycle. In `BacklogCheckpointsTest` the longest time without a checkpoint fell from 50 s to 12.
The simulator had hidden this: its fetches have at most 500 records, and a cursor is between two records at the end of each.

## Bins were handed on amid their replays

With that fixed, a lane's first bin still changed hands seven times in 100 s, with no fault. Each owner began at the same checkpoint, and none reached what had been sent. The whole source waited for that bin.
A follower counted as near enough if it was under twice as far behind as its source, which in a long backlog holds as soon as it has loaded. One that had joined its writer's own bins counted as ready, however far behind those were.

A follower that is over 15 s behind now has to reach the bins' last mark first. In `MoveInBacklogTest`, bins that were level had gone to a worker that was 65 s behind. That test shows the second way. Only the ledgers show the first.

## The runs

| Code | Events/s | After the twentieth fault |
|---|--:|---|
| 0.6.0, whose job is lighter and whose seed draws other faults | 4,000 | Output resumed after 84 s. One bin had no checkpoint for 193 s. |
| a2bd6eb5 | 4,000 | It did not resume in 120 s, and a lane's checkpoints had stayed damaged. |
| The first fix | 4,000 | It did not resume in 120 s. The checkpoints healed. |
| The same, and a first form of the second that left "near enough" alone | 2,000 | The same. |
| Both fixes | 2,000 | It did not resume in 120 s, and checkpoints had stayed damaged. The lanes' first bins changed hands at most once in the six minutes after the last fault. |

Both causes are in 0.6.0's code too. In single samples of a backlog, its writers took about 230 µs of processor time for each input, and those of the present job 400 to 600.
So the job has probably grown heavier, but these runs do not tell the job's part from the engine's. At that cost, 1.7 cores cannot carry 4,000 events/s.
Standbys, followers and replays may explain why they do not carry 2,000 either, but that was not shown. The machine's load differed between the runs, and none of ours was checked to its end.

## What is left

- A replay gets no checkpoint until it has passed what was sent, so a takeover amid one begins it again. `BacklogCheckpointsTest` has an expected failure for that.
- No checkpoint can be taken amid the work of one frontier. We saw one that covered minutes, after the source had waited for a first bin. No spare forwards while all writers lag.
