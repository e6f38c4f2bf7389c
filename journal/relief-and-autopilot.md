# Relief of an overloaded worker, and the autopilot

**Problem.** A drain while every worker had twice what it could do took 155 s, and one worker at 150% lagged for 41 to 51 s.

All runs are on 8-core VMs with `--seconds 10` (M6: 20), no standbys unless noted, and at most 9 s of stolen CPU time. The VMs differed: steady p99 was 22
to 119 ms, and 268 in the one run at `--scale 0.6`. Most cells are one run, and later builds include other changes too, so only large differences mean
anything. Every output was right in each run that has a figure, apart from the one marked †, which was stopped during its check. "Before" is 0.2.0's engine.

## Where the time went

| Seen before | Cause | Changed |
|---|---|---|
| M5 at `--scale 0.6` took 25.8 s and two plans. The first moved 99 of 288 bins, and its large steps took 8 s. | It was made a second after the lag began, from costs that did not show it yet. | A lag has to last 2.5 s. Its growth then says how slow the worker is. |
| With new workers added, a plan gave bins to lagging ones, to even out state. Those steps waited for over two minutes, and the autopilot waited for them. | The planner knew nothing of lag. | An overloaded worker is given nothing, and such a step is rolled back. Relief waits at most 10 s for the last plan. |
| The pace halves while a worker lags (from the code). | Any lag counted as harm. | A lag that was there before does not. Whoever relieves an overloaded worker goes at the top pace. |
| Steps waited for their destination "to catch up". | It had to be warm and at the lane's end, which an overloaded one hardly gets to. | See below. |

## A drain while all are overloaded

`M5-drain --scale 0.25`:

| A step is committed when | Overload | Drain, s |
|---|--:|--:|
| The follower is level (before) | | Not done when the run was stopped, 300 s after its start |
| It is warm, and at most twice as far behind as the owner | | 96 † |
| The same, or it is warm and has been overloaded for 10 s of the step | 3.1 | 63 |
| **The same, or it has its files by then** (653e37c) | 2.5, 2.5 | 12.3, 13.0 |

*Wrong guess:* that the paced replay lost its turns to the thread's own backlog. The third row disproved it. In both middle rows a step's time was in
proportion to its size, with nothing left to copy, which points to bringing its cells into memory. A saturated thread has no time to spare for that. The price is
that a drain from a healthy worker to an overloaded one makes its keys as late as that worker's own, or later. The preview warns of it.

## M5

| Case | Before, s | After, s |
|---|---|---|
| `M5 --scale 0.25` | 8.4 | |
| `M5 --scale 0.4 --state 1g` | 12.4, at 1.6 times its capacity | 11.1 at 1.9 (8bc3896); 12.7 at 1.8 (with the second rule above) |
| `M5 --scale 0.3 --state 1g --set standbys=1` | | 9.0, at 1.7. Its steps took 2.0 s, against 4 to 7 for those that copy |
| `M5-add --scale 0.25` | Not done when stopped at 300 s | At 8bc3896, not done when stopped at 240 s, and about 55 in a second run that was stopped during its check. At 653e37c, 45.3, at 2.8 |

**For one slow worker, these sizes show no gain without standbys.** The 41 to 51 s were at full size, which these VMs could not carry. M5-add takes
three plans, since the first cannot know that the new workers are faster. At 8bc3896 later plans also gave bins back to slow workers, so relief now moves only
overloaded workers' bins. One step of ten bins still went to a slow worker that had caught up.

A lagging owner still waits a second for its handoff record before it releases. Sparing that was not tried.

## Ordinary moves

Steady p99 → p99 with the move and after it (in the move alone), in ms, and the drain's time. Two pairs each, in turn.

| Case | b3db997 | 8bc3896 |
|---|---|---|
| `M1 --scale 0.5` | 101 → 88 (103), 7.5 s; 119 → 99 (145), 7.6 s | 71 → 61 (74), 6.0 s; 78 → 63 (86), 6.7 s |
| `P1 --scale 0.15` | 47 → 54 (63), 3.9 s; 29 → 43 (55), 3.9 s | 40 → 50 (71), 2.4 s; 30 → 43 (67), 2.4 s |

The whole figure is no worse. P1's move alone is shorter and has a higher p99 in both pairs, for a reason that was not traced. A patch that also
kept a closing's second from slowing a move was deleted untimed, since closings have become small.

## M6, and why the autopilot stays off

| One run each | Even load → rush hours, p99 in ms | Worst second | Bins moved, and moved back |
|---|---|--:|---|
| `M6-off --scale 0.5` | 68 → 54 | 201 | 0 |
| `M6 --scale 0.35` | 46 → 56 | 163 | 771 in four plans, 0 |

M6 at `--scale 0.5` ran out of disk. A bin that the autopilot has moved stays for half an hour, unless a worker is overloaded or empty, so each rush hour
moves other bins. That meets the target, at 1.22x. But a worker that can carry its rush hour showed no harm from it, the autopilot made two moves for every three bins, and it
undoes what an operator has placed by hand. It also rebalanced once the load had stopped, at 3% busy. A rush hour that overloads a worker was not run.

### With standbys

These are single runs of 26bbc90's engine, on a 32-core machine that other work overloaded (load average 120 to 180). Their latencies mean nothing. Every output was right.

| Case | Result |
|---|---|
| `M6 --scale 0.1` | Four plans moved 769 bins, and none back. Each plan was over in 2.5 to 4.8 s, and most steps in under a second. |
| `M5 --scale 0.15` | The lag was gone in 4.7 s, at 1.48 times the worker's capacity. But 1,091 of 1,152 bins had no warm standby by then, so it shows nothing about standbys. |
| `M5 --scale 0.2 --extra-warm-up 20`, at 976a4eb and a load average of 95 | The lag of 8 s was gone in 13.7 s, at 1.57 times its capacity. All bins had standbys at the start. |
| `M4 --scale 0.2` | The others' move took 2.78 s, and 2.78 s without the faults. All bins had standbys at the start. |

Standbys make the autopilot's moves short, and it moves as many bins as before. It still begins 25 to 31 s into a rush hour of 60, and still undoes what was placed by hand.
No run has shown it to lower p99 here, so **it stays off**.

## M3

| 100,000 bins | Done, s | Steady p99 → with the move | Worst second | Max |
|---|--:|---|--:|--:|
| `--scale 0.4`, 8bc3896 | 67 | 47 → 279 | 848 | 1,122 |
| `--scale 0.2`, f942a43 | 39 | 21 → 66 | 235 | 750 |

**Missed, traced only in part, and no fix was tried.** In most of the worst seconds, upkeep takes 300 to 700 ms of a thread, at either end, in stretches of up to
446 ms. A profile of the destination was flat: a quarter in replays, 16% in tending its lanes and heartbeats, 15% in reading ledgers and 9% in frontier reports. In two profiled runs
on a shared machine, moved keys waited for up to 2.2 and 4.8 s, which the workers' own latencies did not show. That points to the time between a release and the successor's start.

[A later entry](full-size.md) traces those waits, and has M5 at full size.

## The thresholds in 0.5.0

A worker is overloaded if it has been over half a second behind for three seconds, and is not on course to catch up in five more. Moves slow
down when they raise latency, but those that take bins from an overloaded worker go at the top pace. They hand over at about that worker's own
place in the input, and so count as not cut at the agreed time. A rebalance gives an overloaded worker nothing.

The autopilotrebalances when a worker has been 25% off its share for 20 s, at most once a minute, and then leaves the bins that it has moved alone for half an
hour. It takes bins from an overloaded worker at once, and fills one that has no bins after 5 s.
