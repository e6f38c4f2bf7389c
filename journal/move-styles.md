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
experiments/move-styles/run OUT follow+link --rate 15000 --state 1g --extra-warm-up 20   # and so on for each variant
experiments/move-styles/report OUT table follow+link all-at-once+link batched+link fluid+link switch-first+link
```

These runs are of commit 74d5a66. One of four workers is drained, which has 256 bins of 1 MiB. Each of three 8-core VMs ran
every variant in turn, with a seed of its own. A whole cluster and its load on eight cores are short of CPU, so steady latencies
are about three times those of a large machine. The figures are medians and ranges, of scores in ms.

| | Runs, verified | Steady p99 | p99 in the move | Moved keys | The source's keys | Other keys | Max | Duration, s |
|---|---|---|---|---|---|---|---|---|
| Follow first (Tidewater) | 3, 3 | 36.9 (32.1 to 43.3) | 73.7 (49.4 to 76.8) | 42.5 (34.3 to 51.2) | 73.2 (46.1 to 97.8) | 70.7 (51.5 to 79.9) | 119 (101 to 125) | 7.0 (4.7 to 8.7) |
| State at the handoff, all at once | 3, 3 | 32.8 (28.4 to 46.8) | 1,909 (1,729 to 3,031) | 2,064 (1,917 to 3,162) | 68.6 (49.7 to 72.2) | 66.6 (55.3 to 135) | 2,114 (1,991 to 3,211) | 5.0 (4.6 to 8.0) |
| State at the handoff, 10 bins a step | 3, 3 | 44.5 (34.6 to 49.4) | 69.6 (68.6 to 71.7) | 145 (122 to 177) | 60.9 (59.6 to 84.0) | 65.3 (59.1 to 67.6) | 393 (332 to 498) | 11.6 (10.8 to 17.5) |
| State at the handoff, 1 bin a step | 3, 3 | 44.5 (25.6 to 46.1) | 48.9 (41.7 to 60.4) | 50.4 (46.1 to 63.2) | 62.0 (41.0 to 66.0) | 46.3 (41.0 to 59.6) | 234 (201 to 305) | 31.0 (27.9 to 40.0) |
| Switch first, 10 bins a step | 3, 3 | 37.4 (29.3 to 38.1) | 80.9 (75.3 to 82.9) | 139 (135 to 141) | 69.6 (57.6 to 76.3) | 75.3 (74.2 to 78.3) | 348 (305 to 391) | 12.6 (12.2 to 13.4) |

![Latency over time for each way of moving](move-styles.svg)

All figures are in `experiments/move-styles/runs.csv`.

## What it shows

- **At the handoff, a bin waits for as long as its step's bytes take.** All at once and batched break the promise of 2x for the
  moved keys, by 60 and by 3 times the steady p99.
- **Switch first breaks it too**, at 3.7 times, since its misses wait for the link. An earlier, noisier run could not tell it
  from follow first.
- **A wrong guess: that follow first would have the best p99 of all keys.** With bins this small, fluid's is better, 49 ms
  against 74, as it was in an earlier run on 32 cores (9.9 against 12.7). It does less at a time and computes nothing twice,
  which counts where cores are short. It takes four times as long, and its maximum is twice ours.

We keep follow first, for the lowest maximum and the lowest p99 of the moved keys, and on reasoning. At full size a bin is
46 MB, which is 370 ms of waiting at 1 Gbit/s even for fluid. Switch first puts the store's latency into events, and S3's is
tens of milliseconds, not one. Both commit the move before the destination has shown that it can hold the bins, whereas a
follower can just be dropped. Fluid's result does suggest that our pace could be gentler still.

Larger bins, and any variant without the modelled link, were not measured.
