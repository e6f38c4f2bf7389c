# Timing 0.7.0

Most targets had no figure since hedging, strands and the gate. These runs give one where `bench` has a case and there was time. **Only P1 and T1-long have three runs, so the others settle little.**

## Method

`experiments/release-timing/next` ran `./tidewater bench` on virtual machines of 32 cores (AMD EPYC) and 128 GiB, which ran nothing else but whose hosts had other tenants. Each commit used its own `bench`, and each run had a random seed, which was not kept.
About 60 to 70 GB of memory were touched first. No run is left out, and every output was right unless a row says that the check was cut off. The release's code is 943746a3, which is dcd4ca14 with two fixes.

P1 and P1-back ran as they are. The other paced cases had `--seconds 10`, and all but W1 and the M1 beside 89b87e6 had `--extra-warm-up 10`. Files were in memory, but on a disk for P1, P1-back, L2-any, D1 and T2-long.
"Half" is 16 processors, beside another case on the other 16. "Stolen" is the host's share in processor-seconds, for the whole machine and the whole run, its set-up and check included. Latencies are p99 in ms.

## All targets

| | Verdict | Figure | Commit | Where the cause is discussed |
|---|---|---|---|---|
| P1 | **Missed** | Scores 19 to 23, and 1.24x to 1.40x in the drain; vehicles' windows 323 to 446. Far worse on a busy host. | dcd4ca14, 943746a3 | [Closings](closings.md), [first moves](first-moves.md) |
| P1, back | **Missed** once | 21.0, or 1.03x; fleets' windows 1.34x | 1f215e87 | [First moves](first-moves.md) |
| W1 | **Missed** once | Scores 2.3 floors; the killed worker's keys 1.9 s | fe3b9124 | [Rough weather](rough-weather.md), [hedging](hedging.md) |
| G1 | **Missed** once | Prompt after 2 whole seconds | fe3b9124 | [Early reports](early-reports.md) |
| F1 | **Missed** once | A kill: 0.83 s; other keys 1.82x. No pause or cut was timed. | 943746a3 | Not traced |
| F2 | **Missed** | Alerts 0.8 s after the leader's loss; output 3.2 s after a broker's | fe3b9124, cefb80cd | Not traced |
| M3 | **Missed** | 32 s and 1.51x; 294 s on a busy host | fe3b9124, 943746a3 | [Ranges of bins](handing-over-ranges.md). The 294 s are not traced. |
| M5 | Met with one replica | Relieved in 1 to 2 s | 02f8bb97 | [Late relief](late-relief.md#after-the-cure) |
| M6 | Not shown to be met | The rushing lane 27 to 94 | 02f8bb97 | The same |
| T1 | **Missed** | 1.74x to 1.95x Flink | f261d292 | [An event's budget](event-budget.md) |
| T2 | Met once, with a quarter of the backlog | 5.2x Flink on RocksDB | 1f215e87 | |
| L2 | **Missed** once | 50 steady, and 154 in the drain | fe3b9124 | [The gate](gate.md) |
| L3 | **Missed** once | 54 steady, and 130 in the move | cefb80cd | [First moves](first-moves.md) |
| L4 | Time met once, at 0.3 of the size | 0.80x. The growth of state was not recorded. | 1f215e87 | [The gate](gate.md#catching-up) |
| D1 | Met once, with young standbys | 15.5 s; 0.03; at most 1.11x | cefb80cd | [Shared files](shared-files.md) |
| S1, S2, S3, S4 | **Missed** | On many machines | | [The release's runs](release-0.7.0.md), [400 workers](four-hundred-workers.md) |
| G2, G3, P2, M2, T3, D2, D3 | Not timed | | | [Earlier figures](earlier-figures.md) |
| T5, N1 | Not timed; `bench` has no case | | | |

## P1, in turn with 0.6.0

0.6.0 (d8dcfb2d) and dcd4ca14 took turns on one machine. The last two columns are from other machines.

| | 0.6.0 | dcd4ca14 | 943746a3 | fe3b9124 |
|---|---|---|---|---|
| Stolen | 2; 122; 1 | 2; **1,176**; 2 | 8 | 138 |
| The drain took, s | 3.3; 3.2; 6.5 | 2.7; 17.1; 3.6 | 3.5 | 7.9 |
| Scores, steady | 18.7; 35.1; 19.7 | 18.6; 450; 23.2 | 19.1 | 23.2 |
| In the drain | 25.1; 26.2; 22.9 | 23.0; 370; 30.1 | 26.6 | 45.3 |
| Their ratio | 1.34; 0.75; 1.16 | 1.24; 0.82; 1.30 | 1.40 | 1.96 |
| Alerts, in the drain and after | 42; 45; 42 | 34; 434; 37 | 38 | 62 |
| Vehicles' windows, likewise | 366; 436; 284 | 323; 819; 385 | 446 | 438 |
| Fleets' windows, likewise | 606; 823; 561 | 33; 510; 29 | 36 | 62 |
| The highest ratio of those three sinks in the drain | 1.79; 1.90; 1.34 | 1.17; 0.95; 1.26 | 1.50 | 1.96 |
| The engine's cores, steady | 4.23; 5.47; 4.41 | 4.70; 7.39; 5.29 | 4.84 | 4.63 |

The fleets' windows come more than ten times sooner on a quiet host, and alerts a little sooner. Scores and vehicles' windows cannot be told apart.
**The release used more processor time in each quiet run,** 4.7 to 5.3 cores against 4.2 to 4.4. That was not traced. No handoff fell back, and nobody was evicted.

P1-back ran once at 1f215e87, with 18 s stolen. The drain took 2.9 s, standbys were warm after 15.7, and the rebalance took 7.6. Over all of that, scores took 21.0 against 20.5 steady.
The ratios of alerts and of vehicles' and fleets' windows were 1.03, 1.11 and 1.34. The scores' worst second was 28.5.

## Beside the peers

`M1 --peers --state 1g` goes from four workers to three at 50,000 events/s. It ran once at dcd4ca14, on the whole machine, with 25 s stolen. Only the peers' scores are checked.

| Scores | Steady | Until the rescale is reported done | That and the time after | The longest |
|---|--:|--:|--:|--:|
| Tidewater | 13.1 | 16.9 | 14.8 | 28 |
| Flink | 171 | 6,226 | 6,062 | 6,324 |
| Kafka Streams | 235 | 278 | 1,237 | 1,810 |

| A backlog, once each, on half | Commit | Stolen | Thousands of events per CPU-second | With the brokers | From launch to 95%, s |
|---|---|--:|---|---|---|
| `T1-long`: Tidewater; Kafka Streams | 943746a3 | 423 | 411; 87 | 246; 33 | 37; 124 |
| `T2-long --scale 0.25 --state 6g --vehicles 100000`, memory limited: Tidewater; Flink | 1f215e87 | 4 | 174; 34 | 106; 27 | 54; 181 |
| `--scale 0.3`: `L4`; then `T1-long` on the same brokers | 1f215e87 | 4 | 478; 378 | 256; 190 | 19.8; 24.8 |

Counted from launch, T2-long's ratio is only 2.8. T1-long's three runs beside Flink are in [an event's budget](event-budget.md#beside-flink).

## Beside the first whole version

`M1,T1 --seconds 10` ran once for each commit at the same time, on half each, with 167 s stolen. Time ran out before 0.6.0's turn at these cases, and 89b87e6 has no P1.

| | 89b87e6 | 943746a3 |
|---|--:|--:|
| M1: scores, steady; in the drain; worst second | 70; 48; 180 | 33; 41; 82 |
| M1: alerts; vehicles' windows; fleets' | 129; 242; 323 | 75; 119; 46 |
| M1: the drain, s | 5.9 | 3.0 |
| T1: thousands of events per CPU-second; with the brokers | 181; 105 | 294; 204 |

## The other runs

| Case | Commit | Machine | Stolen | Result |
|---|---|---|--:|---|
| W1 | fe3b9124 | Whole | 109 | Over a floor of 52: scores 119, alerts 242, vehicles' windows 696 and fleets' 183. The alerts' median was 5.0 floors. The killed worker's keys waited 1,884. No living worker was evicted. |
| G1 | fe3b9124 | Half | 12 | Its bins were gone after 1.2 s, and all sinks prompt after 2 whole seconds. The longest wait was 553. |
| F1-peak | 943746a3 | Whole | 2 | The lost keys waited up to 831, and were prompt after 1 s. Other keys went from 18.0 to 32.8. |
| F2-coordinator | fe3b9124 | Half | 12 | Scores stayed at 14.5. Alerts took 639, and the longest 794. |
| F2-coordinator | cefb80cd; 0.6.0 | Half each | 283 | Alerts took 544; 766. The new code's longest took 835. |
| F2-broker | cefb80cd; 0.6.0 | Half each | 119 | The longest score took 3,162; 3,719. |
| M3 | fe3b9124 | Half | 29 | Done in 32 s. Scores took 25.3 steady and 38.1 in the move, and 73 in the worst second. **868 handoffs fell back, and scores and alerts waited up to 3.9 s.** |
| M3 | cefb80cd; 0.6.0 | Half each | 607 | Our limit of 240 s ended both, unchecked. 0.6.0 had moved all bins in 107 s. **The new code had not reached its check.** |
| M3 | 943746a3 | Half | 423 | **The move took 294 s,** in 197 steps. Our limit of 380 s cut off the check. |
| L2-any | fe3b9124 | Half | 29 | Scores took 50.4 steady, with a median of 32.5, and 154 in the drain, or **3.1x**. M3 ran beside it. |
| L3-ferry | cefb80cd | Half | 34 | Scores took 53.5 steady and 130 in the move, or **2.4x**. D1 ran beside it. |
| D1 | cefb80cd | Half | 34 | Drained in 3.0 s and protected in 15.5, with 0.03 of the state uploaded and 2.0 times it downloaded. Scores took 18.2 steady and 16.4 in the drain. |

**M3 may have become slower than 0.6.0 on a busy host.** Both slow runs had one, and only one of them had 0.6.0 beside it. Three runs of each on a quiet machine, and then with a throttled worker, would settle it.

## An earlier run: P1 at 42eebf9e against 0.6.0

The event path, the takeover protocol, the controller and the placement of the windows' sinks have changed since 0.6.0. None of them had been timed in P1.

### Method

`./tidewater bench P1` ran three times each for 0.6.0 (d8dcfb2d) and 42eebf9e, in turn and 0.6.0 first, with no run discarded. Each commit used its own `bench`.
The case had its own size and phases: 250,000 events/s, 500,000 vehicles, 2 GiB of state, 12 s of warm-up and 20 s steady. Then one worker of four was drained.
The virtual machine had 32 cores (AMD EPYC) and 128 GiB, and ran nothing else, but its host had other tenants. The cluster's files were in the default scratch folder.
To touch the machine's memory before the first run, we wrote up to 96 GiB to `/dev/shm` and deleted it.

### Every run

All six runs passed the check of every output, with about 20 million inputs each. Each had 288 handoffs, of which none fell back, and no eviction.
Latencies are p99 in ms, in the order of the runs. "The drain" is its whole seconds alone, and "drain and after" is the 40 s from its start.

| | 0.6.0 | 42eebf9e |
|---|---|---|
| Processors waited for the host, s | 30; 5; 179 | 1; 148; 44 |
| The drain took, s | 7.98; 2.76; 4.39 | 4.96; 4.36; 3.17 |
| The vehicles' windows closed in the drain | yes; no; yes | yes; no; no |
| **Scores,** steady | 23.2; 19.3; 27.9 | 17.2; 24.2; 21.6 |
| The drain | 37.1; 23.3; 39.7 | 21.6; 27.6; 23.3 |
| The drain over steady | 1.60; 1.21; 1.42 | 1.26; 1.14; 1.08 |
| Drain and after | 27.0; 19.1; 29.7 | 18.6; 23.9; 21.1 |
| **Alerts,** steady | 52.2; 41.5; 56.3 | 39.4; 51.2; 46.6 |
| The drain | 93.2; 53.5; 91.6 | 47.4; 57.1; 49.9 |
| The drain over steady | 1.78; 1.29; 1.63 | 1.20; 1.12; 1.07 |
| Drain and after | 58.9; 42.0; 66.0 | 40.7; 51.5; 46.1 |
| **Vehicles' windows,** steady | 243.7; 307.2; 348.2 | 230.4; 329.7; 286.7 |
| The drain | 358.4; 61.2; 485.4 | 409.6; 66.6; 64.5 |
| The drain over steady | 1.47; 0.20; 1.39 | 1.78; 0.20; 0.22 |
| Drain and after | 352.3; 421.9; 473.1 | 385.0; 317.4; 342.0 |
| **Fleets' windows,** steady | 434.2; 362.5; 510.0 | 76.3; 72.2; 70.7 |
| The drain | 477.2; 47.1; 872.4 | 46.3; 53.8; 51.5 |
| The drain over steady | 1.10; 0.13; 1.71 | 0.61; 0.74; 0.73 |
| Drain and after | 589.8; 626.7; 868.4 | 78.8; 70.1; 68.1 |
| Events per CPU-second, steady | 51,392; 56,268; 47,788 | 58,645; 52,626; 51,282 |
| P1's targets that were missed | 3; 1; 4 | 0; 1; 0 |

The new code's one miss is of the alerts' 50 ms, with 51.5 in its run that waited longest for the host. A target is met only if every run meets it, so that one is missed.
0.6.0 missed the fleets' windows' 500 ms in every run, the scores' 25 ms and the alerts' 50 ms in the first and third, and the steady scores' 25 ms in the third.

### What it shows

- The fleets' windows come sooner: 71 to 76 ms when steady, against 363 to 510, and 68 to 79 ms in the drain and after, against 590 to 868.
- No sink's p99 in the drain passed twice its steady one, in either commit.
- The alerts' ratio in the drain was 1.07 to 1.20, against 1.29 to 1.78. Those ranges are close, and the drains did not hold the same closings.
- The ranges of the latencies of scores, alerts and vehicles' windows overlap in every phase, as do those of the cost. They show neither a gain nor a loss.

### What it does not show

- P1 has no rebalance and no failure, so neither a rebalance nor a takeover was timed. No worker was slowed for the controller to act on.
- Only one of the new code's drains held a closing of the vehicles' windows. Its ratio of 1.78 is the highest for that sink in any run. The ratios near 0.2 are of drains with no closing, and are no gain.
- The commits differ by many changes, so these runs do not say which one helped the fleets' windows.
- The waits for the host ranged from 1 to 179 s, and within each commit the steady scores were slower the longer they were. Three runs cannot settle a small difference.
- It is an eighth of the fleet on one machine, and says nothing about the full size.
