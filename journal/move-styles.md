# When a moving bin's state should travel

**Problem.** State can travel before the handoff (follow first), at it (Megaphone) or after it (Meces). We had chosen
the first [by reading](meces-and-megaphone.md). It is the most code, and computes every event twice during a move. So
we built the other two into the same engine, and ran them on the same Kafka with every output checked.

## The rivals

They are patches in `experiments/move-styles/`, which fit the commit that last changed them. In both, the owner stops its bins and
checkpoints them in one instant, and the new owner starts from exactly there, so it replays nothing.

| | The original | Here | Favours |
|---|---|---|---|
| Both | State goes from one memory to another. | Through the store, but with no sync and no merging. A step of several bins writes its changes out once before it stops. | The original |
| | Records are rerouted in flight. | The release goes through the ledger, and the new owner opens its own reader. From the cut to the release took a median of 3 ms (fluid), 8 ms (batched) and 34 ms (switch first). | The original |
| | Only live cells are sent. | Files are sent, older versions of cells included. | The original |
| Megaphone | A step holds every bin of the operator. | Only the moving bins wait, until their files are local. | Our version |
| | A planned T. | T is where the owner stands, so `verify` counts these handoffs as fallen back. | Neither |
| | Batched: one bin for each matched pair of workers. | With one sender that is the same as fluid, so batched is 10 bins a step. A step starts when the one before has caught up. | Neither |
| Meces | A miss blocks the whole task, and fetches a sixteenth of a key group through Kafka and Redis. | Only that bin waits. Reads overlap, fetch an index and a 3 KiB block, and jump the link's queue. | Our version |
| | Ten key groups a round, one from each old owner. | Ten bins a step. | Neither |

A directory on one machine is as fast as the page cache, so each worker reads the store through a modelled link of
1 Gbit/s and 1 ms, the same for all variants. Writes are free. Steps that go one at a time use one destination's link,
and follow first and all at once use three, which shows in the durations.

## Measurements

```
experiments/move-styles/build
experiments/move-styles/run OUT follow+link --scale 0.5 --seconds 10   # and so on for each variant
experiments/move-styles/report OUT csv
```

These runs are of commit `12e9f32`. One of four workers is drained: 256 bins of 2 MiB and 32 of later stages, at 25,000 events/s. The machine was a 32-core
AMD EPYC VM, **shared with heavy other work** in all but the two runs with a steady p99 near 7 ms. Elsewhere, compare
the moved keys with the other workers' keys *in the same row*. These are single runs. Latencies are of scores, in ms.

| | Load average | Steady p99 | p99 in the move: all keys | moved | other workers' | Max | Duration |
|---|---|---|---|---|---|---|---|
| **Follow first** | 110 to 41 | 7.3 | 12.7 | 13.8 | 12.8 | 23 | 4.2 s |
| **Follow first** | 81 to 94 | 214 | 213 | 230 | 211 | 279 | 9.1 s |
| At the handoff, all at once | 85 to 92 | 156 | 2,343 | 2,605 | 175 | 2,687 | 8.6 s |
| At the handoff, batched | 86 to 68 | 55 | 42 | 195 | 37 | 350 | 13.3 s |
| At the handoff, fluid | 28 to 24 | 7.5 | 9.9 | 10.4 | 10.0 | 85 | 17.1 s |
| Switch first | 72 to 93 | 115 | 129 | 149 | 127 | 336 | 19.9 s |

![Latency over time for each way of moving](move-styles.svg)

Every run in the table passed `verify`. Two more gave no figures, at load averages of 140 to 400, and each had a worker
evicted: in a fluid run the coordinator lost its lead at the drain command, and a switch-first run passed the script's
five minutes. All figures are in `experiments/move-styles/runs.csv`.

## What it shows

- **At the handoff, a bin waits for as long as its step's bytes take.** The link alone accounts for 1.4 s all at once,
  170 ms for ten bins and 17 ms for one. All at once and batched break the promise of 2x for the moved keys.
- **A wrong guess: that follow first would have the best p99.** With bins of 2 MiB, fluid's is better, 9.9 ms against
  12.7, and follow first's is 1.7 times its steady value. Fluid does less at a time, and so few events meet a waiting
  bin that they show only in the maximum: 85 ms against 23. Its first steps are its slowest, and it takes four times as
  long.
- **Switch first was not told apart from follow first** in latency: the moved keys were at 1.17 times the others
  against 1.09, well within the noise. With block reads that hold only one bin, it is a serious design.

We keep follow first, for the lowest maximum and the shortest move among the two quiet runs, and on reasoning. At full
size a bin is 46 MB, which is 370 ms of waiting at 1 Gbit/s even for fluid. Switch first puts the store's latency
into events, and S3's is tens of milliseconds, not one. Both commit the move before the destination has shown that it
can hold the bins, whereas a follower can just be dropped.

## Not measured

Three runs of each on a quiet machine, larger bins, and any variant without the modelled link (leave out `+link`).
