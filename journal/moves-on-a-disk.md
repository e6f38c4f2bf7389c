# What a drain adds, with files on a disk

**Problem.** A plain drain of the fleet job raised p99 by up to 2.6 times ([move-1](bugs/move-1.md)), and nobody had traced it.

`experiments/move-latency/on-disk RELEASE 125000` gave the evidence. That is half of P1, on about eight cores. The machine had 32 cores and one ext4 disk without a journal, and **others loaded it heavily**, so
threads waited for processors throughout. Counts and bytes hold anywhere. The latencies only describe a machine that is short of CPU. Each figure is from one run, in which every score came, and no output was compared unless it says so.

## The trace

These are of afae25f9. Besides the script's counters, we recorded the writers with JFR and with a wall-clock profiler, and read the kernel's stack of any writer or broker's thread that waited uninterruptibly, every 10 ms.

| Suspect | Evidence | Verdict |
|---|---|---|
| Syncs and copies hold up the brokers or the writers | In one run's drain and rebalance, no broker's request thread or replica fetcher, and no writer, was seen to wait for the disk. With `replicated`, no topic is synced. | Not seen |
| The system writes dirty pages back | Four seconds after that rebalance, brokers' appends waited for ext4's block allocation on and off for over two seconds. Others shared the disk, and nothing was moving. | It may be what a disk adds. A drain's 1.4 GiB of writes would bring it forward. Not shown |
| Replacing standbys | All that the drained worker stood by for was dropped at once. In the first three seconds, workers wrote 380 to 560 MiB, against an average of 7 to 14 MiB a second when steady. Loading the copies took up to 120 ms a second of a destination's thread. | **Fixed** |
| Freeing the old copies | `PageCleaner` took 340 to 380 ms a second of the drained worker's thread, while that still answered for its remaining bins. | **Fixed** |
| Compiled code is discarded | The four writers met 282 traps in four seconds, against none in the control. Their compilers ran for about 1.5 cores for two seconds, against 0.1 to 0.3. Over half of that was compiling methods again. A second drain in the same processes took a third as much, and its p99 was below the steady one. | Open |
| Ledger records run in the interpreter | Reading them rose from 1% to 6% of a writer's samples. | Small, and left |
| A writer starts the state's threads itself | It waited 18 ms a second for `Thread.start` in the rebalance, at a load of 300. | Left, since that is a wait for a processor |
| Collections | They took no more time in a move than at rest. | No |
| A single stall | Once, a writer's work on state stood still for 180 ms. The later runs' longest stretches were 32 to 97 ms. | Not traced |
| Three threads do the work of four | See [K2-39](bugs/K2-39.md#the-control). At 30% in the simulator, windows went from 226 ms to 320 in the move, and stayed at 314 to 367 after it. | No cost of the move |

## What was tried

| Option | Outcome |
|---|---|
| **The drained worker stands by until its last handoff.** | Chosen. It changes one rule of the leader, and bins stay protected meanwhile. |
| It stands by until each replacement is warm. | Not built. A drain would no longer be over when its plan is, and operators stop the worker then. |
| Not inlining the reports, tenures, ledger and control records, so that a trap discards less. | **Failed.** Compiling took 5.0 s in the drain's first four seconds, against 5.6 s, with 278 traps against 235. No method has more than a fifth of it. |
| `-XX:Tier0ProfilingStartPercentage=0 -XX:Tier0InvokeNotifyFreqLog=0`, so that [the drill's](first-moves.md) branches reach the profiles. | Traps fell from 235 to 109, and compiling again from 3.5 s to 2.0. **Not kept,** since it also puts the drill's types into the profiles of an event's path, and gives every method a profile. The writers' steady CPU time was 2.00 s a second against 2.07, but runs differ by more than a cost that would matter. It needs `bench T1` on a quiet machine. |
| A longer drain. | Not tried. It would lower the ratio without making any event sooner. |

## Results

The first drain of each run. Latencies are the scores' p99 in ms.

| | Before | With the fix |
|---|---|---|
| Load average | 102, 302, 305, 147 | 134, 88 |
| MiB written in the drain's first three seconds | 466, 561, 383, 450 | 79, 48 |
| Most bins without a warm standby in those seconds | 506, 617, 514, 644 | 26, 22 |
| Steady | 84, 81, 78, 97 | 93, 60 |
| Control, with no move | 62, 59, 96, 122 | 81, 55 |
| The drain | 181, 153, 158, 162 | 73, 98 |
| The drain, until all standbys are warm again | Not recorded, but for the last: 139 | 75, 92 |
| The worst second until then | 212, 204, 170, 223 | 108, 113 |

The bytes are put off and not saved. Windows' outputs had one closing in each span, and scattered too widely to compare: 290 to 930 ms in steady closings alone.

## On a calmer machine

Later, afae25f9 and a build with the fix ran in turn, twice each and with no recording. The second build has other fixes too.

| | Before | With the fix |
|---|---|---|
| Load average | 59, 46 | 44, 43 |
| MiB written in the drain's first three seconds | 508, 624 | 0, 159 |
| Most bins without a warm standby in those seconds | 424, 388 | 20, 0 |
| Seconds until all standbys are warm again | 9, 12 | 14, 10 |
| Scores, steady | 30, 32 | 34, 36 |
| Control, with no move | 32, 22 | 44, 22 |
| The drain | 35, 31 | 49, 25 |
| The drain, until all standbys are warm again | 33, 29 | 42, 27 |
| The rebalance | 21, 29 | 45, 31 |
| The worst ratio of another sink | 1.21, 1.08 | 1.75, 1.90 |

**Neither build broke the promise here, and the latencies show no gain.** The controls moved as much as the drains did. The 1.90 is of alerts in the rebalance, which the fix does not touch, and the 1.75 had a control of 1.45.
So the fix is shown to take work out of the handoffs, and seems to help where processors are short. Whether it mends the full load on a quiet machine is still to be timed.

With the fix, one run had the default partitioning and `synced` durability, at 60,000 events/s and a load of about 75. Scores were at 124 ms when steady, 83 in the control, 71 in the drain and 107 in the rebalance. No sink passed 1.14 times, and `verify` passed.

## At full size

`experiments/move-latency/on-disk RELEASE 250000` ran three times each for 0.5.0 and for 5bebcc61, in turn, on a 32-core machine that ran nothing else. Its host was busy in the first two pairs. Every score came, and no output was compared.

| Pair | Seconds that the processors waited for the host, old and new | Steady p99 of scores, ms | Scores' worst span over steady | The same on three workers, with no move | Fleets' windows, worst span |
|---|---|---|---|---|---|
| 1 | 600; 568 | 42; 34 | 3.32x; 1.22x | 4.08x; 2.81x | 1.58x; 1.89x |
| 2 | 559; 528 | 38; 31 | 1.54x; **14.81x** | 0.99x; 0.95x | 1.52x; 2.36x |
| 3 | 1; 8 | 14; 16 | 1.40x; 1.37x | 1.22x; 0.99x | 8.12x; 2.45x |

So these runs show no gain. In the one quiet pair both kept the promise for scores, and neither did for the fleets' windows, whose steady p99 was 68 ms in one run and 371 in the other.
The worst figure is the new code's rebalance, with 455 ms for scores and 1.5 s for alerts. It was not traced, and may be the host's.
