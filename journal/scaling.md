# Scaling: what broke next

The order was the simulator, many processes on one machine, and then 10, 50 and 400 machines. Later runs have
[an entry of their own](fifty-workers.md). **Every row here is one run** of `experiments/many-machines`.
The floor's p99 varied from 33 to 72 ms between runs on the same machines, so a difference under a half says little. Only
the runs in [the last table](#the-figures-of-earlier-releases) had their outputs checked; the others only counted their scores.

## On one machine

These ran on 32 cores at a load average of 150 to 340, which starves everything at once.

**Planning held up every alert.** With 1,100 workers a rebalance took the leader's thread for up to 355 ms. That thread
also appended the frontiers and the pulse. The aggregator got a thread of its own, and later so did
[the planner](planner-and-pacing.md).

**Everyone starting at once.** The leader waited 15 s from the first worker, and then placed every bin on those that had
come. It now waits 15 s from the latest arrival.

**Eviction storms**, with 440 writers:

| Run | Changed before it | Evictions | End |
|---|---|---|---|
| 1 | | 1,322 in 130 s | All 22 workers ran out of heap. |
| 2 | The time-out stretches when three workers have been late; ledgers test a run of equal bins once | 428, of which 60 were real | Two empty workers were evicted again and again. Stopped by hand. |
| 3 | Placement weighs the lanes that a writer reads | 399, of which 50 were real | Every output verified. |

A late writer's bins went to eight others, each of which opened another ledger, and more were late. Run 3's false
evictions were all for stalled logs, whose limit now stretches too. A fixed longer time-out would have cost every takeover.
On 400 machines no healthy worker was evicted, and the leader never changed.

## Closings, which one machine had hidden

With 10 workers, scores' p99 was 565 ms against a floor of 23. Most seconds were near 40, and each closing near 700.

We first suspected the compiler, which took 30 to 50% of a one-core worker for over a minute, and then the hosts. But no
machine paused, and an idle link carried 700 KB in 5 to 15 ms. A probe between two brokers then took 226 and 270 ms, at
the closings only. Every writer sends its windows in the same millisecond, and they queue on the brokers' links ahead of
the scores.

| Workers | Change | Floor p99 | Scores p99 | Windows p99 |
|---|---|---|---|---|
| 10 | None | 23 | 565 | 700 |
| 50 | `BurstWindow` paces gathered output by its round trips; background threads and the compiler give way | 54 | 293 | 2,834 |
| 50 | The same, with a store that was not failing, and little state | 55 | 307 | 2,998 |
| 50 | Four readers for each lane of an exchange, and twice the lanes; little state | 40 | **80** | 1,004 |
| 50 | The same with all the state, in six later runs | 33 to 72 | 85 to 131 | 885 to 1,090 in the three that we kept |
| 400 | The same, with a window that doubles while nothing queues | 43 | 223 | 1,851 |
| 50 | Cheaper timers and bins (a3c47f6), in four runs on hosts that grew busier | 16 to 23 | 41, 46, 65, 95 | 313 to 668 |

**Pacing was not enough, and the reason was our placement.** Each exchange's bins had been spread over all workers, so 25
of them read each lane. A closing put 10 MB in that lane, and its broker sent 250 MB. With four readers the fetches that
carry frontiers fell too. The shares of pacing and of the priorities were not separated.

At 400 workers the two seconds after a closing are at 340 to 700 ms, and the other eight near 72. Load machines saw
from 113 to 578 ms, so a few places are hot. The largest fleet has a tenth of the vehicles, and one core applies all its
records beside its own events. That is our guess, and was not confirmed. Workers that hold only later stages, or totals
that are combined before the exchange, are what we would try next.

## Takeovers from a slow store

With a directory as the store a takeover takes 2 s. Here it took up to 78. These are the longest waits for a score, in
seconds, with 50 workers of 250 MB:

| Change | Store | A pause | One killed | Three killed |
|---|---|---|---|---|
| 22 MB a worker, by mistake | SeaweedFS | 6.6 | 3.7 | 7.7 |
| All the state | SeaweedFS | 21 | 19 | 56 |
| `Scout` rehearses ahead of the replay; no taker gets most of the bins | SeaweedFS | 14 | 19 | 53 |
| A worker is filled from few lanes | Garage | 15 | 9.6 | 78 |
| The preload reads in parallel; the copy yields to single reads | Garage | 39 | In the pause's | 72 |
| The scout makes repeated passes | Garage | 34 | In the pause's | 18 |
| The copy no longer yields; a small one goes first, twelve parts at a time | Garage | 11 | 13 | 39 |
| The same with 400 workers, of which 20 were killed | Garage | 12 | 5.7 | 35 |

**F1's 3 s is missed by far**, and the table is too noisy to credit any one change. What we did establish:

- Fencing and scanning are not the cause. We expected eight takers' scans to swamp the lane's broker, but the ledger shows
  most of them done 0.3 to 0.9 s after the eviction.
- The store is slow when it is needed. An idle machine's read of 1 MB took 50 to 100 ms before a loss, and 300 to 900 ms
  after. SeaweedFS's machines sent 300 MB/s for a minute to restore about 2 GB, so we take it that they move a whole
  chunk for each small read. Garage was no better overall. We had no store like Amazon S3 to try.
- A detour looks 1,024 records ahead, which is 70 ms of a busy lane, and timers were rehearsed a bin at a time. So a replay
  gained less for each trip to the store than the trip took.
- **Letting the copy yield was a mistake.** With 400 ms added to each read of a local store, a takeover of 100 MB asked for
  some 13,000 single cells, while the copy that would have answered them all made five to eight requests a second.
- The takers are the emptiest workers, which in this trial are also being filled by the second move. Their one core was
  saturated before any fault.

[Further attempts](takeovers-at-scale.md) have an entry of their own.

## Too many lanes on one worker

Workers that were filled after a drain were given bins in 14 to 16 lanes. Each fetches and passes over all of every one.
Shedding ran first, and sent a little from every donor to whichever worker was emptiest. The planner now fills an empty
worker first, a lane at a time, and a drained worker's bins go in runs of at least 8% of a share.

| Draining a tenth of 400 workers and giving it back (`PlannerTest`) | Lanes a worker, mean | Most | Bins moved back |
|---|---|---|---|
| Before | 2.6 | 9 | 2,018 |
| After | 2.15 | 7 | 2,717 |

On 50 machines the worst four went from 14 to 16 lanes to 6 to 11, takeovers included.

## The leader

At 50 workers it took 0.23 cores for 10,000 frontier reports a second, and 0.13 to delete old checkpoints one request at a
time. Reports are now capped at 15,000 a second, not 30,000, and deletions go a thousand to a request. At both 400 and
1,000 workers it takes a core, and half as much again during 40 or 100 drains. It has not been sharded.

## 1,000 workers

Two or three JVMs shared each core, so those machines were overloaded, and the latencies say more of that than of the
design. Three workers ran out of their 300 MiB of heap during the prefill. By our reading, the store was slow,
and each of eight uploaders held a pack in an array that had doubled as it grew. Uploads are now kept in pieces, and their
number is bounded by the heap; that was not rerun here.

Some of the first killed worker's bins had not resumed two minutes later. The store was timing out on their lane, and a
read could then wait without limit for a copy, which has since been fixed; which it was is unknown. Our script then killed
every worker to make room for the check, so the run also became a restart of 1,000 workers at once. They had caught up
about 140 s after they were started. Three more crashed meanwhile, on a race in the preload that the
[outside check](outside-check.md) found too.

## Full density

Four workers of one core and 4 GiB, with 14 to 17 GB and 5,000 events/s each.

| Commit | p99 in a move of 1.2 GB, and after, ms | Handoffs that fell back | After a kill |
|---|---|---|---|
| 7cc5e44 | 104, 79 | 4 of 27 | 28 evictions, full disks, and waits over 110 s. It never caught up, and was not checked |
| 61f273f | 156, 120 | None of 19 | One eviction, and waits up to 31 s. Every output was right |

In the first run, a taker's 64 threads for reading the store left its event loop so little of the one core that it was
evicted in turn. Each eviction then gave the survivors more to copy. There are now fewer such threads where cores are few,
and they give way to the event loop. That [was not the end of it](overload.md#a-takeover-starves-its-takers).

## Likely next

- The hottest key of a later stage, as above.
- Checkpoints write whole cells, about 1.7 MB/s for each worker. That load is what leaves the store no room for a loss.
- A rebalance plans by measured CPU, which is noisy on shared machines: giving a tenth back moved 13% of the bins with 400
  workers, and 22% with 1,000.
- A worker that starts under a flood can be evicted while its code is still cold. One of five was.

## Simulated

`sim/scale 10 100 400 1000` runs the production coordinator and workers with 128 lanes, 131,072 bins and 5,000 events/s in
all, and here with no standbys. The leader's CPU leaves out parsing and sockets.

| Workers | Messages/s a worker | kB/s a worker | Ledger records/s a worker | Leader's cores, steady | In a drain and a death |
|--:|--:|--:|--:|--:|--:|
| 10 | 211 | 245 | 3.2 | 0.05 | 0.09 |
| 100 | 152 | 40 | 0.51 | 0.06 | 0.09 |
| 400 | 46 | 11 | 0.27 | 0.08 | 0.07 |
| 1,000 | 26 | 5.5 | 0.24 | 0.19 | 0.13 |

## The figures of earlier releases

Workers had one core and no standbys, two or three sharing it in the run of 1,000. The floor's relays ran beside the load. The second run of 50 had busier hosts.

| | 10 workers | 50 | 400 | 1,000 | Target |
|---|--:|--:|--:|--:|--:|
| Commit | df4e324 | a3c47f6 | 7cc5e44 | 7cc5e44 | |
| Machines for workers; brokers; the store | 10; 3; 2 | 50; 8; 7 | 400; 64; 56 | 400; 64; 56 | |
| Events/s | 50,000 | 250,000 | 2M | 2M | |
| Vehicles | 100,000 | 500,000 | 4M | 4M | |
| State | 2.6 GB | 15 GB | 107 GB | 107 GB | |
| Lanes; bins | 4; 4,096 | 16; 16,384 | 128; 131,072 | 128; 131,072 | |
| Floor p99, ms | 23 | 16; 23 | 43 | 40 | |
| Scores p50, ms | 17 | 13; 21 | 33 | 54 | |
| **Scores p99, steady, ms** | 565 | 41; 95 | **223** | 864 | 1.5x the floor |
| **Scores p99, draining a tenth of the workers, ms** | 309 | 59; 173 | **211** | 602 | 1.25x steady |
| The moved keys' p99, ms | 169 | 59; 89 | 250 | 352 | 2x steady |
| The drain took, s | 15 | 10; 18 | 45 | Over 45 | 300 |
| Alerts p99, steady, ms | 700 | 159; 262 | 983 | 3,129 | 50 |
| Vehicle and fleet windows p99, s | 0.7; 0.9 | Up to 0.7; 0.9 | 1.9; 2.8 | 2.8; 12 | 0.05 |
| Longest wait for a score: a worker paused in a move, s | 13 | 5.9; 12 | 12 | 6.5 | 3 |
| One killed, s | 13 | 20; 13 | 5.7 | Over 115 | 3 |
| 5% killed, s | 14 | 39; 32 | 35 | Over 115 | |
| Control traffic, kB/s a worker | 45 | 56; 45 | 15 | 5.8 | Flat |
| The leader's cores, steady; draining | 0.30; 0.41 | Up to 0.56; 0.66 | 0.96; 1.37 | 0.99; 1.46 | 1 |
| Healthy workers evicted | 0 | 0 | 0 | 3, and 3 others ran out of heap | |
| Inputs checked against the reference | 12M | 59M | 474M | 474M | |
