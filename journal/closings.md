# Closings that leave the events alone

## The problem

At 7536b70, L1's score p99 was 15.9 to 21.9 ms against a target of 15 ([baseline](baseline.md)). M1 was met at 50,000
events/s. At 350,000, three runs went from 38 to 54, 25 to 75 and 65 to 79 ms. The worst seconds were those in which
windows closed.

Figures are from `experiments/latency/trial` on 32-core AMD EPYC VMs that ran nothing else. **Each row is one run**, and
every output was checked. Latencies are of scores, in ms. *Wait* is the seconds that the processors waited for the
host's; above about 10, the host shows in the figures.

## What changed

b9fcce8 is the commit before these. The first seven were measured only together.

| Commit | Found | Changed |
|---|---|---|
| 1daa88a | An event that passed due timers cost twice an ordinary one, so a closing saturated the thread and lasted for seconds. | It uses its key's habits. A crowd stops short of the output backlog that would hold up events. |
| cc329eb | With late optimising, the duty cycle ran in profiled code for a minute, and took a third more time. | That is kept for four cores or fewer. |
| 5b1db41 | Checkpoints and surveys of timers looked at every bin. | See [many bins](many-bins.md). |
| 1ae92c6 | A closing's first events built every bin's table in one slice: 25 ms for 250,000 timers. | Tables are built ahead, and passing events' timers are prefetched. |
| 11811ee | Each new huge page stopped the event thread for 6 ms. | Another thread touches them first. |
| fa69e30 | The library's sort is shared by all types, and was compiled anew in each closing. | A moment has its own. |
| 6992d8d | The first closings took branches that the compiler had left out, and ran interpreted. | Every branch is compiled, where cores allow. |
| 8be2ca0 | The writers took 4,000 to 7,000 page faults a second in L1, and the compilers 5,000. | A worker with ZGC touches its heap at the start, and does not trim the C library's. The writers now take under 50. |

## L1

| Code | Steady phase, s | p99 | Floor's p99 | Alerts' p99 | Vehicle and fleet windows' p99 | Writers' cores | Wait |
|---|--:|--:|--:|--:|--:|--:|--:|
| b9fcce8 | 10 | 26.1 | 10.5 | 58.6 | 133, 171 | 2.20 | 101 |
| 6992d8d | 10 | 19.8 | 9.5 | 48.9 | 144, 175 | 1.71 | 67 |
| 6992d8d | 10 | 21.9 | 13.0 | 43.3 | 109, 134 | 1.72 | 111 |
| 540f11e, on a calmer VM | 10 | 13.6 | 8.1 | 29.6 | 180, 257 | 1.46 | 3 |
| 2d66cc8, there | 10 | 16.0 | 7.5 | 38.1 | 106, 122 | 1.66 | 4 |
| The same with the flags of 8be2ca0 | 10 | 14.5 | 7.7 | 32.3 | 100, 105 | 1.59 | 21 |
| 8be2ca0's changes on 23f3949 | 20 | 11.7 | 7.5 | 28.3 | 86, 102 | 1.46 | 3 |
| 8be2ca0, seed 2 | 20 | 14.0 | 7.9 | 32.4 | 87, 102 | 1.49 | 3 |
| 8be2ca0, seed 3 | 20 | 13.6 | 7.1 | 34.3 | 100, 125 | 1.58 | 11 |

The last three are L1 as defined, and **meet its targets for scores and alerts**. The windows still miss their 50 ms.
The earlier rows used `--seconds 10`, which also cuts the warm-up from 12 s to 10, so part of the difference is method.
The flags' own gain, 16.0 to 14.5, is one pair and within the spread. They were kept because the faults are gone.

## M1 at 350,000 events/s

| Code | Drain, s | Steady p99 | With the move | Worst second | Max | Wait |
|---|--:|--:|--:|--:|--:|--:|
| b9fcce8 | 8.4 | 22.1 | 93.2 | 219 | 222 | 4 |
| 6992d8d | 41.1 | 889 | 274 | 377 | 397 | 723 |
| 2d66cc8 with the flags of 8be2ca0 and the trial slices below | 8.3 | 25.0 | 46.1 | 76 | 81 | 3 |

The second row measures the host. In the third, the promise of 2x holds, but **1.25x and the worst second's 50 ms are
missed**. During the drain itself p99 was 25.0. The bad seconds are the closings after it, when three threads do the
work of four.

## The limit in time on the main job

[`Leeway`](many-bins.md#a-limit-in-time) (8e0f86a) was made for M3. Here 1e6dac9, without it, and 1e9a9e9 ran
`M1 --rate 350000 --consumer batch --seconds 10` in turn, alone on 32 cores with their files on tmpfs. Every output was right.

| | 1e6dac9 | 1e9a9e9 |
|---|---|---|
| Wait | 47, 10, 22 | 262, 3, 64 |
| Drain, s | 13.8, 10.9, 10.5 | 15.6, 8.2, 9.6 |
| Steady p99 | 39.2, 17.7, 19.5 | 43.8, 23.6, 26.2 |
| With the move | 109, 91.6, 55.6 | 95.7, 62.5, 70.1 |
| Worst second | 135, 125, 152 | 140, 154, 118 |
| Max | 143, 131, 158 | 147, 163, 123 |
| Vehicle windows' p99, steady | 235, 191, 278 | 420, 356, 357 |
| The same, with the move | 840, 848, 774 | 815, 713, 647 |

With the move, scores show no difference beyond the spread. **Both commits break the promise of 2x in every run**, so the
single run above that kept it was not typical of this code. In each run, two or three closings hold scores up for about
100 to 150 ms, with or without the limit.

The limit seems to cost something in the steady phase, which holds one closing. Its windows came later in every run, and its
p99 was 5 to 7 ms higher in each pair.

At a lower rate it costs nothing. This is `L1 --seconds 20` in the same way, with the code of 4df396c.

| | 1e6dac9 | 4df396c |
|---|---|---|
| Wait | 5, 66, 5 | 2, 1, 29 |
| Scores' p99 | 15.0, 15.7, 12.8 | 11.5, 12.0, 15.3 |
| Scores' p99.9 | 34, 23, 22 | 16, 18, 22 |
| Vehicle windows' p99 | 119, 87, 91 | 101, 72, 114 |

**It stays,** because p99 during a move counts most: that fell in all three pairs of M3, and its median fell here. The price is the
steady phase at high rates, and longer stalls on a thread that is overloaded anyway.

## T1

The series did not move it beyond its spread. In thousands of events per CPU-second, b9fcce8 gave 432 and 372. Later
code gave 361, 378 and 407, and 270 in a run that waited 107 s.

## A takeover's replay gives way

After a kill, the other keys' p99 rose 2.3 to 2.9 times, against a target of 2. The takers' own events waited behind
full slices of cold replay. A cursor that has yet to reach its lane's end now takes an eighth of a slice, while its
writer also serves fresh events (4ea3762). It still gets all the time that they leave.

| `F1 --seconds 10` | Steady p99 | Other keys' p99 | Ratio | Lost keys' longest wait, s | Wait |
|---|--:|--:|--:|--:|--:|
| 6992d8d | 17.8 | 51.5 | 2.89 | 2.06 | 96 |
| Trial: short slices for any cursor that is cold or a second behind | 18.0 | 30.8 | 1.71 | 2.26 | 88 |
| The same, with short slices for the scan of the sinks, on a calmer VM | 13.6 | 22.4 | 1.64 | 2.15 | 2 |
| 8be2ca0's changes on 23f3949 | 15.1 | 22.5 | 1.49 | 1.89 | 4 |
| 8be2ca0, seed 2 | 15.9 | 21.1 | 1.33 | 2.02 | 9 |
| 8be2ca0, seed 3 | 14.1 | 25.9 | 1.84 | 2.18 | 8 |

The trial's rule was not kept, since it would also starve the lane that is furthest behind on an overloaded thread
(reasoning). The scan's slices showed no gain. A trace showed what remains: in the takeover's first second, the state's
own work stops the thread for up to 56 ms, and reading the ledger for up to 25. Recovery was not measured on busy takers.

Later, 9b4b55e and 06a0d7b ran `F1 --seconds 10` in turn, with the seeds 91 to 93 and their files on tmpfs. The newer one
waits for a checkpoint to be open before it records a scan, and reads the store differently. Every output was right.

| | 9b4b55e | 06a0d7b |
|---|---|---|
| Wait | 4, 1, 2 | 3, 2, 7 |
| Lost keys' longest wait, s | 2.16, 2.07, 2.06 | 2.20, 2.15, 2.10 |
| Their p99 is under 50 ms again, s | 3, 3, 3 | 3, 3, 3 |
| Steady p99 | 15.1, 13.2, 15.2 | 12.7, 12.7, 13.6 |
| Other keys' p99 | 27.5, 20.5, 26.0 | 26.5, 29.7, 26.6 |
| Ratio | 1.82, 1.55, 1.71 | 2.08, 2.33, 1.96 |

The takeover took 30 to 70 ms longer in each pair, which is within the spread. **The other keys' 2x is missed in two
runs.** In the first, only the steady p99 moved, by getting better. In the second, their own p99 was worse too. These runs
used no S3 store.
