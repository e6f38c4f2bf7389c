# What a move adds to latency

**Problem.** M1 was met, but p99 in the move alone was 18 to 19 ms against 12. M1 at 20,000 events/s, the worst second
of M2-1g, the fleet windows of M1-add and all of M3 were missed, for unknown reasons.

Two tools in `experiments/move-latency/` gave the evidence. `trace` runs a case and shows each second's latency and each
worker's CPU, and with `RECORD=1` samples the writers with JFR. `shuttle` drains and refills a worker several times in one
run. Unless it says otherwise, the machine was a 32-core AMD EPYC VM that ran nothing else. *Wait* is the seconds that its
processors waited for the host's, which shows in the figures above about 10. **Every figure is from one run.** `trace`
checks every output and `shuttle` checks none. Latencies are of scores, in ms.

## What the suspects turned out to be

| Suspect | Evidence (5567d6d, unless named) | Done about it |
|---|---|---|
| Replaying and warming on the event thread | Destinations went from 30% busy to 68-76%, in unbroken stretches of up to 70 ms. The median rose by 1 to 2 ms in the same seconds. | A replay slice is 32 events, not 128, and runs at about four times the lane's own speed. Warming takes 48 KiB a turn, not 256. |
| Each step reading the lane again | From the code. | Only the rearmost follower reads, and takes the others along. |
| The old owner freeing cells | `Cleaner` ran for 127 ms on end after a handoff. | Slices are an eighth as large while memory is not short. |
| First use of the code | Compilers took 56 to 131% of a core in the first second, and each destination's writer met 65 to 84 traps, often in `Holding.accept`. In `shuttle` (7b50f21), a worker's first move gave 14.1 and 12.8, and later ones 9.6 to 10.4, against rests of 8.7 to 10.9. | That method is not inlined, so its traps spare the event's path. |
| Held output at the handoff | From the code: the new owner parsed all that it held, up to the whole budget, to find the few records after the cut. | Chunks know their last ordinals, and nearly all are dropped unread. |
| A new worker's first append | Traps in the request classes in the second of M2-1g's handoff. | A follower opens its connections, and appends one tick, beforehand. |
| Page faults | Under 500 a second on the recorded M1's writers, since cells are in huge pages. | The warming thread touches new memory first. Not shown to matter. |
| Joining an old lane | From the code: up to a thousand ledger records decoded in one turn. Benchmarks' ledgers are too young to show it. | The summary is found by its first bytes. Not measured. |
| The pinning checkpoint | There is none: `Follow` pins the one that exists. | |
| Two trips through the log at T | Moved keys' maximum was about 10 ms above the others' in the handoffs' second: 40 against 31, and 42 against 32. | Nothing. See below. |

The changes went in together, so their shares are unknown. `shuttle 3 50000 3g` ran the old and the new code at the same
time, each on 16 processors (wait 117). Each cell is p99 in the rest before, p99 in the move, and the move's length.

| | First drain | Refill | Second drain | Second refill |
|---|---|---|---|---|
| Before (7b50f21) | 16.8, 27.4, 6 s | 14.2, 21.8, 3 s | 13.0, 17.4, 3 s | 12.2, 18.0, 3 s |
| After (7724708) | 16.6, 22.1, 9 s | 14.2, 16.6, 5 s | 12.7, 13.8, 4 s | 11.4, 14.6, 4 s |

So a move adds half as much or less, and takes about half as long again. The later commit also has unrelated work on
events and timers, though the rests are alike. A worker's first move is still its worst.

### What did not work

- **Turning off the compiler's traps** (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`). M1's p99 in the move was
  20.1 against 18.4 without, for 15% more CPU, and the compilers were as busy.
- **Rehearsing a move at start-up** was not built. In a profile on four processors of a shared machine, loading classes,
  linking and deoptimising came to 27 and 51 ms on two writers, with no place above 3 ms. A rehearsal would remove only
  some of that.
- **The first comparison showed no gain**: 10.4 to 12.3 in moves after the changes, against 9.6 to 14.1 before. Its
  windows closed every 10 s, and the old code's cycle of move and rest took about as long. Closings may so have fallen
  mostly into one run's rests and the other's moves, which we did not confirm. `shuttle` now closes no window.
- **Pacing the replay made M3 slower**: 68 s at 20,000 events/s (9c68ec4, wait 277), against 12.6 s in an earlier run.
  Each of 440 steps now took over a second, eight at a time. Small steps now count as a quarter.

### Why the handoff keeps its two trips (reasoning)

`Released` says that all output before the cut is acknowledged. Written beside that output, it could land without it,
and the successor would have to scan the sinks as after a crash, which takes longer. Only the events of one step's bins
in those 10 ms wait: a hundredth of one second's events even when a single bin has them all.

## The cases

`trace CASE --seconds 10`, so the move is a larger part of the timed span than the targets ask.

| Commit | Case | Done, s | Steady p99 | With the move | Move alone | Moved keys | Worst second | Max | Wait |
|---|---|---|---|---|---|---|---|---|---|
| 5567d6d | M1, recorded | 4.2 | 14.3 | 14.7 | 18.4 | 12.4 | 23.2 | 40 | 11 |
| 5567d6d | M1 | 13.3 | 26.0 | 74.8 | 90.6 | 23.9 | 131 | 161 | 84 |
| 3719c4b | M1 `--rate 350000 --consumer batch` | 8.4 | 20.6 | 19.3 | | 18.4 | 32.0 | 55 | 1 |
| 5ee5067 | M1 `--rate 500000 --consumer batch` | 15.3 | 64.5 | 163 | | 33.3 | 257 | 276 | 3 |
| 3719c4b | M1 `--state 1g --shape mostly-cold` | 2.0 | 10.9 | 12.2 | | 10.6 | 18.9 | 27 | 1 |
| 5567d6d | M1 `--rate 20000 --state 2g` | 6.1 | 32.3 | 36.6 | 54.5 | 25.1 | 78.3 | 90 | 255 |
| **7724708** | M1 `--rate 20000 --state 2g` | 4.8 | 11.9 | 12.7 | 16.1 | 12.4 | 19.5 | 29 | 2 |
| 5ee5067 | M1-add | 6.4 | 12.5 | 15.4 | | 16.9 | 21.8 | 63 | 3 |
| **7724708** | M1-add | 8.2 | 13.9 | 14.9 | 17.2 | 15.9 | 27.6 | 51 | 2 |
| 5ee5067 | M2-1g | 11.9 | 23.0 | 844 | | 16.9 | 1,008 | 1,020 | 1 |
| 3719c4b | M2-1g | 13.4 | 22.3 | 22.3 | | 24.1 | 69.6 | 79 | 1 |
| 5567d6d | M2-1g, recorded | 12.4 | 22.7 | 45.8 | 24.3 | 50.2 | 63.0 | 66 | 13 |
| **9c68ec4** | M2-1g, recorded | 14.7 | 18.7 | 16.6 | 17.2 | 16.3 | 24.6 | 34 | 0 |
| 9c68ec4 | M3 `--rate 20000 --vehicles 300000`, recorded | 68.2 | 43.3 | 99.8 | 70.1 | 106 | 157 | 176 | 277 |

In M2-1g the handoff's second went from 44 to 16. Its later worst second, 63, was the new owner's first closing, and did
not recur once timers were [forecast](forecasts.md). M1-add's fleet windows went from 2.15 times their steady p99 to 0.96. At 20,000
events/s the ratio is met partly because the steady p99 is higher than the 7.2 of the run that missed.

M4 ran once, on a shared machine with a load average of about 20 (3719c4b). A third of a worker's bins moved in 2.05 s
beside a paused and a slowed worker, and in 2.46 s without them. Other keys' p99 was 40 and moved keys' 23, against a
noisy 47 before.

## The two largest cases

M3 and M2-10g ran at the same time, on 16 processors each, with M3's data in memory (4b2b527, wait 8).

| Case | Done, s | Steady p99 | With the move | Moved keys | Worst second | Max | Outputs |
|---|---|---|---|---|---|---|---|
| M3 | 104 | 65 | 277 | 516 | 954 | 987 | Right, and no handoff fell back |
| M2-10g | About 102 | 537 | 1,835 | 232 | 2,032 | 2,048 | Unchecked: the run was cut off |

Both broke the promise of 2x, and neither held 50 ms before the move. M3 has [an entry of its own](many-bins.md). Each
figure below is one run of `--seconds 10`, pinned to 10 processors of a shared machine whose disk others used too, with every output checked.

### M2-10g: a bin waits as one

A bin's output is in order, so one cold cell holds up all of its events, and here one bin has them all. We kept the full
rate and vehicles, so that a closing is as large, and cut the state: `--state 3g --worker-memory 1600m`. **That shows the
stalls but not the broken ratio, and the full case has not been run since.**

Temporary counters gave, for each half second, the cursor's lag, what it waited for, and the disk's times.

Our guess had been that a closing's cold timers wait for the disk. It was wrong at this size. In the closings, the slowest
read took 1 to 5 ms, few or no timers' cells were cold, and the thread was busy. Back-pressure showed in no stall.

| Found | Changed |
|---|---|
| An event that met a cold cell while timers were due was treated as one that cannot pass them. It spent its slice on timers, and took no detour. One event in about 50 is cold, so events lagged by 130 to 240 ms at every closing. | 1. It waits for the cell only, and takes a detour. The lag in later closings was 7 to 8 ms. |
| As windows open, filters wrongly admit 400 to 700 absent cells a second. Each was read again, alone, and the batch's others waited in turn. | 2. Those searches go on together, and no block is read twice. |
| When the disk took 30 to 60 ms over reads, the lag reached 90 to 190. The reader had stopped fetching, and later events asked for their cells only after the wait, so trips added up. | 3. A reader fetches 512 KiB ahead, and fresh events are rehearsed as they come. The lag was then 42 to 77 for reads of 35 to 58. |
| After 1, timers share the thread with events, and windows took twice as long. Only about 40,000 of the 100,000 were forecast. | 4. A lane's agenda grows from 8 MiB up to 32 where the heap has room for every lane's. |

| | Done, s | Steady p99 | With the move | Moved keys | Max | Vehicle windows' p99 |
|---|---|---|---|---|---|---|
| Before | 33 | 134 | 173 | 229 | 297 | 208 |
| Before, with counters | 31 | 187 | 126 | 153 | 200 | 160 |
| 1, with counters | 32 | 65 | 81 | 66 | 198 | 358 |
| 1 to 3, with counters | 33 | 25 | 23 | 19 | 87 | 315 |
| 1 to 4, which gives 15 MiB at this heap | 28 | 37 | 26 | 31 | 94 | 340 |
| 1 to 3, and 28 MiB, as 4 gives in the full case | 29 | 31 | 20 | 26 | 71 | 124 |
| 1 to 3, and 32 MiB | 29 | 35 | 22 | 29 | 79 | 151 |

2 and 3 were not tried apart. At 15 MiB the windows gained nothing, and their ratio was 2.7, from two slow closings. So
**where a lane has more timers than are forecast and its state is cold, windows pay for the scores' gain**. The steady
phase follows the prefill closely, which may be why it is slower than the move. What remains is the disk's own stalls.

With `--state 5g --worker-memory 2g`, the full case's ratio of state to memory, only the new code was timed:

| | Done, s | Steady p99 | With the move | Moved keys | Max | Vehicle windows' p99 |
|---|---|---|---|---|---|---|
| 1 to 4 | 46 | 35 | 20 | 20 | 67 | 189 |

## Where promise 4 held and broke before 0.5.0

The separate check moves under 1 GB in back-to-back drains and rebalances. On a VM of eight cores, p99 went from 128 to 119 ms, which says little, since a slow
steady state hides what a move costs. Performance has larger moves.

**Moves pace themselves for its sake.** With the fixed pace of 0.4.0, it held for every sink in three runs of P1.

**It also needs spare capacity, and does not hold without.**

- It breaks where a drain leaves the other threads about 80% busy apart from their standbys, and for a job whose own timers all
  fall due together. With such timers on a busy host, moved keys waited for up to 41 s. At 70% and without standbys, it held for both before 0.4.0.
- It breaks for a bin that has much of the traffic, since all of its keys wait for one handoff.
- It breaks for a move of 100,000 bins on one thread.
- Beside a paused and a slow worker, it held for the healthy workers' scores. The faulty workers' keys, alerts and windows waited for tens of seconds.
  Those runs are of 0.4.0, which did not demote slow workers.
- With brokers, load and workers on the same eight processors, the p99 of the move alone was 1.8 to 2.1 times the steady one
  when a worker was added, and 1.7 to 2.6 times for one bin of 1 GiB. With `standbys=1`, `threads=2` and `worker-memory=400m` on
  12 processors, single drains reached 2.5 times. Those runs are of `7b0da5b` and `d6fd7ac`.
