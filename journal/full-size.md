# The latency targets at full size

## The problem

P2, P2-timers, L1, M1, M3, M5 and T3 had been run scaled down, or on an engine that has changed since. At full size T3 held a rate for the first time.
P2 kept the promise at 70% busy, but not reliably at 80%. M3 at first did not even end. This entry has every run, and the traces of the misses.

Runs are `bench CASE --seconds 10 --extra-warm-up 10` with a new seed and files on tmpfs, on a 32-core AMD EPYC VM that ran nothing else. *Wait* is the
seconds that its processors waited for the host's. Traces are from a shared machine at load averages of 30 to 190, where only counts and processor time
mean anything. `experiments/stretches` times a writer's methods by the latter.

## The first round measured the host

These are at 9bce638, without standbys. M5 had no extra warm-up.

| Case | Steady p99 → with the move, ms | Wait | Checked |
|---|---|--:|---|
| P2 | 4,719 → 49,545 | 1,819 | Stopped during the check |
| P2-timers | 205 → 1,532 | 470 | Stopped during the check |
| M3, on 16 processors | No result in 200 s | 271 | |
| M5, on the other 16 | Lag gone in 12.4 s, at 1.46 times its capacity; other keys 45 → 33 | | Yes |
| L1, on 16 | 22.8, against a floor of 12.3; alerts 46, windows 136 and 156 | 87 | Yes |
| M1, on the other 16 | 18.3 → 18.6, in 7.1 s; moved keys 0.93x, worst second 38, max 72 | | Yes |
| T3 at 500,000 events/s on 8 workers | 27.5 → 51.7 | 141 | Stopped during the check |

We had forgotten [that a fresh VM's host backs each page on first use](latency.md). Later rounds first wrote 100 GB to memory files, and then waited
3 to 43 s. The first row still shows what overload does: events took 780 ms of each second, and moved keys were a minute late.

## The second round

At 18045ce, without standbys. A run's check overlapped the start of the next.

| Case | Busy after the drain | Steady → with the move | Worst second, max | Alerts; windows | Drain, s |
|---|---|---|---|---|--:|
| P2 `--scale 0.8` | 66 to 71% | 17.7 → 21.2 | 34, 93 | 49; 872 and 1,245 | 9.9 |
| P2-timers `--scale 0.7` | 65 to 69% | 17.0 → 25.2 | 57, 63 | 83; 1,909 and 2,261 | 10.1 |
| L1 | 28% | 15.9, against a floor of 7.0 | | 35; 115 and 132 | |
| T3 `--rate 500000 --workers 8 --lanes 8 --worker-memory 5g` | 50 to 56% | 20.9 → 25.5 | 44, 61 | 54; 1,245 and 1,925 | 22.1 |
| M3 | | **720,000 scores had not come** after a minute of silence | | | |

The other four had every output right.

## M3: five causes, none of them our guess

**We expected marks, checkpoints and reports, done in one go.** They take 2 to 20 ms at a time and about 60 ms of each second, which lifts the steady
p99, but they explain no wait of seconds. These did, in the order in which one hid the next:

| Seen | Cause | Changed |
|---|---|---|
| Moved keys waited for up to 15.7 s, and other keys for 1.1. | From the code: steps that share a replay are ready together, so thousands of bins were released at once. Their tenures started as bulk work, three in a turn. | Starts get a slice in each cycle (eb1846a). A step is committed only while under 256 bins are being handed between its two writers (25ad706). |
| The source stood still for seconds at each handoff, and was evicted. | [Totals](combining.md) flushed each small waiting crowd by going over all 25,000 bins of the lane. | Only the stopped bins are looked at (0824ba4). The longest flush then took 2 ms. |
| A minute after that eviction, 90,000 bins had no owner. | Each committed step is a generation, and each generation had a scan of the sinks: 163 of them. | One scan serves all that begin together (77c37ab). |
| The destination waited for memory 64 times, for 6.8 s in all and 0.8 s at most. | 96,000 bins kept 590 MB alive, over a fifth of it for their 384,000 files, in a heap of 1 GiB. | The heap grows with the bins (38f9a8a). With 1.9 GiB there was no such wait. |
| A destination that had fallen behind ended up 150 s late. | It was given each step [once it had the files](relief-and-autopilot.md). Those cursors are cold and cannot merge, so 220 of them each read the whole lane. | An owner that keeps up gives it one full step in ten seconds (a5863d4). |

The second and third are our explanation of the missing scores. They were found by repeating the case on the shared machine, since the failed run kept no logs.
[An earlier attempt](many-bins.md) with a larger heap had shown nothing, but it added only a third, in a run that began in a backlog.

With 3,000 events/s and 200,000 vehicles on the shared machine, moved keys' longest wait was 15.7 and 7.1 s before the first row's changes, and 2.2 s after.
The load differed between those runs, and the two changes went in together. Another run after them failed, when no worker was responsive enough to take the drain.
The last row's change has a test, but no run.

Three smaller stretches went too. None was timed by itself in a whole run.

- A destination read all of a step's windows and timers in one go: 7 to 12 ms at a fifth of P2's size. That is now bulk work (9c34b84).
- Writers decoded each summary of their ledgers, which is megabytes for 25,000 bins (from the code). They now pass over it (55c9d21). A writer that joins a lane still reads one.
- Followers counted their missing bytes with a stream for each bin, and looked for cold bins from the first, fifty times a second. Now it is a loop, and the look goes on where it stopped.

## The third round

At 7dd544b, with one standby, which had become the default. A third to a half of the bins had none that was warm at the drain. The waits were 22 s for the first three
runs together, and 7 s for the other two. Our script dropped the absolute p99 of the runs that ended, so they have only ratios.

| Case | With the move, over steady | In the move alone | Moved keys | Worst second | Alerts; windows | Drain, s | Checked |
|---|---|--:|--:|--:|---|--:|---|
| P2 | 1.21 | 31 | 26 | 34 | 62; 2,982 and 4,014 | 2.8 | Yes |
| P2 | 2.18 (25.7 → 56.1) | | | 178 | | | Stopped during the check |
| M3 | 1.73 | 61 | 122 | 1,745 | 2,089; 5,571 and 7,864 | 42 | Yes |
| P2 | 2.78 | 38 | 35 | 148 | 159; 1,745 and 2,163 | 2.6 | Yes |
| P2-timers `--scale 0.85` | 3.69 | 75 | 44 | 401 | 422; 5,014 and 5,538 | 0.4 | Yes |

**P2 breaks the promise in two runs of three.** The slow seconds have no closing, and no long stretch of upkeep. Events take 670 to 730 ms of them where they usually take
540 to 660, which with the log fills the thread. In the third run that struck all three workers 16 s after the drain began, with slices of events of up to 17 ms. So the
cause is shared: the host, or new standbys' copies, which compete for memory. That was not traced. The next runs should be pairs with `--set standbys=0`.

**M3 now ends, but its worst second is far off.** The destination is 91% busy. Its own slowest seconds show 75 ms, so the 1.7 s is probably moved bins waiting for their tenures to start.

The manual's earlier figures were these. L1 at 94cb35c had 13.8, 14.7 and 14.7 against floors of 7.6, and vehicle windows of 144 to 177. M1 at b9c87c5 had 13.5 → 13.8,
12.0 → 13.1 and 11.7 → 12.5. At 350,000 events/s from 100,000 vehicles, M1 at 1e9a9e9 had 44 → 96, 24 → 62 and 26 → 70.

## P2-timers

In its slowest seconds events took 600 ms where they usually take 385, because each first runs its key's timer. With the crowd's own share the thread is
then full, although it is 67% busy on the whole. In a profile of `experiments/closings`, those early runs and their lookups were 13% of all time, and the crowd 6%.

We tried giving bulk work a fiftieth, not a tenth, while events wait. Each pair ran side by side with `-Dcpu=true -Dtimers=true -Dextra=2000`.

| Timers | A tenth: busy, scores' p99 | A fiftieth |
|--:|---|---|
| 200,000 | 69%, 585 ms | 75%, 391 |
| 200,000 | 72%, 519 | 61%, 67 |
| 200,000 | 64%, 146 | 71%, 279 |
| 233,000 | 91%, 976 | 89%, 1,367 |

The result follows the speed that each run's processor happened to have. At equal load the fiftieth may halve the p99, but it comes nowhere near 50 ms, and
timers were up to 6.5 s late. It was not kept. [Other attempts](crowds-of-timers.md) changed the order of work too. What is left is to make a timer cheaper.

## L1

The threads are 28% busy, and no stretch is over 7 ms. An event waits 9 ms at p99 until it is applied, and its output 9 ms for its acknowledgement,
so the time is in the trips through brokers that use 7 cores. The floor has the same trips, but no windows, exchanges, frontiers or ledgers beside them.
[Earlier attempts](latency.md) cut those requests. No new one was made.
