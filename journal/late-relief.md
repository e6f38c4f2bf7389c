# Timing the event's path and the controller together

The hooks for erasure, strands, hedging and the gate had not been timed together, and the controller's latest rules had not been timed with processes.
**An event costs about what it did, but a tripled worker was relieved much later than before.** That has since been [traced and cured](#why-relief-was-late).

## Method

The old build is a2bd6eb5, and the new one is 798cb3dc. They ran in turn, three times each, with no warm-up round, on a virtual 32-core machine that ran nothing else (AMD EPYC).
Each run had these four parts side by side, on cores of their own.

| Part | Cores | Command |
|---|--:|---|
| A declared source, four times | 2 | `experiments/event-cost/run RELEASE` |
| The default partitioning, four times | 2 | The same, with `OPTIONS="-Dpartitioning=any -Dvehicles=30000 -Devents=4000000 -Ddigested=400000 -Dround=20000 -Drounds=41 -Xms4g -Xmx4g"` |
| M5 | 12 | `experiments/controller/hot.py 3 1 10 0` |
| M6 | 12 | `experiments/controller/hot.py 2.8 0.4 20 0 1 2` |

Each cluster had its own network namespace, one broker, four workers of one thread and 1 GB, four lanes, one standby, `replicated` durability and files in memory. A lane's base load was calibrated to 4,052 to 4,530 events/s.
This is the set-up of [early reports](early-reports.md). It differs from the targets' in having one replica, and turns of 20 s instead of 30.
The new build's second run was disturbed: the machine's processors waited 114 s in all for the host, against at most 1.4 s in the others. In the measured spans the host stole up to 0.4% in that run, and up to 0.1% in the others.

**All twelve clusters passed `verify`,** and had as many scores as acknowledged events. The harness's digests of output, of which the first 32 bits were compared, were the same in all runs of both builds, for each partitioning.

## The cost of an event

Each figure is one JVM's median, and semicolons part the runs. Each build used its own harness, and the new one's `MemoryLane` can also read ahead for the gate.

| Source | Build | Thread's CPU time, ns | Median | Bytes allocated | Median |
|---|---|---|--:|---|--:|
| Declared | Old | 1220, 1049, 1041, 1010; 1460, 1141, 1071, 996; 1028, 923, 925, 937 | 1,035 | 424, 368, 424, 424; 352, 352, 344, 424; 424, 368, 384, 408 | 396 |
| Declared | New | 1380, 990, 1005, 990; 1701, 1386, 1141, 999; 1136, 1181, 963, 927 | 1,071 | 408, 328, 368, 424; 368, 424, 368, 344; 384, 400, 424, 368 | 376 |
| Default | Old | 2168, 1958, 1575, 1606; 1852, 1658, 1683, 1498; 1436, 1517, 1377, 1741 | 1,632 | 666, 626, 666, 666; 666, 636, 666, 666; 650, 650, 626, 642 | 658 |
| Default | New | 2531, 1486, 1634, 1780; 2528, 1983, 1652, 1818; 1436, 1513, 1347, 1485 | 1,643 | 598, 552, 576, 641; 598, 576, 561, 576; 552, 536, 484, 688 | 576 |

**No change in time shows beyond the noise.** The medians rose by 3% and 1%, and the noise is too large to rule out a cost of several percent. The default partitioning allocates about 12% less.
A run's first JVM, which ran while the clusters started, was usually its slowest, and more so with the new build. The two sources had different options, so they do not compare with each other.

## M5: one lane's load triples

The target is relief in 2 s, with no output waiting 300 ms. Waits are in ms, and only those of scores and alerts were kept. The lane counts as relieved from the second after which its scores' p99 stays at or under 100 ms.

| Run | Scores' longest wait | Alerts' | Relieved after | First step began; last ended | Plans | The lane's p99 in each second |
|---|--:|--:|--:|---|--:|---|
| Old 1 | 227 | **349** | 1 s | 0.34 s; 1.6 s | 3 | 194, 80, 64, 27, 34, 23, 21, 25, 27, 25 |
| Old 2 | 268 | **378** | 1 s | 0.34 s; 1.3 s | 2 | 234, 36, 26, 30, 24, 36, 32, 26, 22, 23 |
| Old 3 | 254 | **391** | 1 s | 0.23 s; 1.3 s | 2 | 217, 65, 26, 26, 25, 24, 22, 26, 25, 23 |
| New 1 | 162 | **336** | **6 s** | 0.22 s; 8.2 s | 3 | 143, 145, 137, 136, 140, 145, 58, 36, 23, 50 |
| New 2 | **361** | **510** | **6 s** | 0.28 s; 6.1 s | 2 | 232, 253, 302, 330, 324, 192, 29, 28, 23, 24 |
| New 3 | **1,781** | **1,999** | **Not within 10 s** | 4.8 s; 9.3 s | 4 | 355, 622, 790, 945, 1207, 1338, 1505, 1601, 1741, 1761 |

Only completed steps are counted. No worker was seen to be demoted, and no bin moved twice.

**Both builds miss M5, and the new one has regressed.** The old one meets the 2 s, and misses only by its alerts. The new one misses both parts in all three runs, and its worst run was not the disturbed one.
101 commits lie between the builds.

## M6: the rush hour moves

The target is a p99 of at most 50 ms throughout, no bin that moves to and fro, and no move under even load. Each cell has the three turns, in ms.

| Run | All scores' p99 | The rushing lane's | Its worst second | Its longest wait | Alerts' longest | Moves of bins; repeated ones |
|---|---|---|---|---|---|---|
| Old 1 | **89**, 49, 50 | 100, 60, 69 | 154, 163, 196 | 227, 191, 210 | 356, 263, 296 | 649; 0 |
| Old 2 | 44, 33, 28 | 48, 45, 36 | 93, 110, 120 | 135, 127, 149 | 168, 144, 163 | 599; 0 |
| Old 3 | **69**, 35, 32 | 77, 42, 42 | 164, 84, 141 | 210, 104, 155 | 288, 114, 184 | 553; 0 |
| New 1 | 45, 38, **138** | 51, 42, 169 | 96, 111, 293 | 122, 133, 323 | 142, 116, 411 | 666; 0 |
| New 2 | 39, 36, 48 | 41, 42, 58 | 84, 122, 139 | 102, 139, 164 | 115, 162, 192 | 556; 0 |
| New 3 | **51**, 30, **62** | 59, 34, 70 | 118, 114, 185 | 175, 139, 196 | 190, 137, 202 | 730; **10** |

**Both builds miss M6, and their latencies cannot be told apart.** Two of the old build's nine turns were over 50 ms, and three of the new one's. In every turn's first second, the rushing lane's p99 was 84 ms or more.
Ten moves in the new build's third run took a bin that had moved already. The script does not say whether they went back to a former owner.

## Even load

No cluster made a plan in its eight seconds of even load. The scores' p99 in that span was lower with the new build.

| Build | Before M5, ms | Before M6, ms |
|---|---|---|
| Old | 51, 63, 34 | 50, 28, 123 |
| New | 21, 21, 22 | 24, 29, 29 |

## Why relief was late

A bisection with M5's command, of one run for each build, pointed at hedging.

| Build | Relieved after | Scores' p99, ms |
|---|--:|--:|
| 36bd7e42 | 1 s | 125 |
| 83f1fbd0, the first with hedging | 7 s | 520 |
| 870f260b to 32e1d5c1 | 9 s or more | |
| bfd792ac to 4fb576bb, with 59993365, from which standbys hurry while they hedge | | 1,600 to 1,848 |

An overloaded owner is late all the time, so its standbys hedge all the time. In a traced run, the first plan came after 0.27 s, but none of its three steps got ready, and all were rolled back 2.5 s later.
Each taker spent 36% of its thread on its own events, 37% on following, 8% on the log, and 14% to 22% on upkeep, where it had spent 8%. The lane's new load asked for 24% more.
Standbys that hedged ran in the share of later stages, whose slice comes before the followers'. So the bins that were to move got a tenth of the thread, and needed about 18%.

Mending that was not enough. These are the scores' longest wait, and their p99 from the third second on, in ms, in two scenes of `HotWorkersTest`. Each row adds to the one above.

| Change | One lane at 4.2 times, the others at 1.2 | 4.4 and 1.1 | With processes, one run each on a crowded machine |
|---|---|---|---|
| None | 176, 142 | 663, 646 | Not relieved in 10 s |
| Hedges have their own share, and only a tenth beside followers | 166, 107 | 480, 439 | Two steps took 1.3 s to get ready, and a third was rolled back |
| A standby that is within 150 ms takes the bins with no further proof | 139, 29 | 461, 403 | All steps ended by 0.5 s, but one taker got 61 of 104 bins and turned hot |
| Takers fill up alike | 81, 29 | 430, 413 | |
| A surge's first reports count as a load of 130%, whatever they say | 77, 25 | 90, 20 | See below |

The first reports had given 99% to 211% with processes, and up to 403% in the simulator. Too low a figure sheds too little. Too high a one does so too, since the takers seem full after a few bins. A floor of 130% alone left the second scene at 575 and 552.

Three things went wrong on the way.

- The simulator had not shown the regression, because its job's function could have timers, and standbys never hurry for such a job.
- With no proof, a hot key went to a worker that could not carry it, and stayed there, 4 s late. Its cursor never reached the lane's end, so its time counted as a replay and not as load. A replay that was nearly level and falls behind now ends.
- Filling takers by levels first let light bins pass heavy ones, and the simulated day then had 116 returns. Each taker now gets its bins heaviest first. That day has 122 late spells, of 33 s at most, and 55 returns in 18,959 moves. Before all this it had 122, 34 s, and 35 in 18,143.

## After the cure

These ran at 02f8bb97 on the machine and in the set-up above, with one replica, three clusters at a time. The host stole up to 2.5%.

| M5 | Scores' longest wait | Alerts' | Relieved after | Plans | Checked |
|---|--:|--:|--:|--:|---|
| 1 | 254 | 299 | 1 s | 1 | Right |
| 2 | 150 | 180 | 2 s | 2 | Right |
| 3 | 186 | 227 | 1 s | 1 | Right |

**M5 is met in this set-up,** once by a millisecond. `bench M5`, with three replicas, was not run.

| M6, turns of 30 s | The rushing lane's p99 in each turn | Its worst second | Checked |
|---|---|---|---|
| 1 | 54, 30, 55 | 110, 88, 199 | No |
| 2 | 59, 32, 51 | 189, 134, 251 | No |
| 3 | 94, 32, 27 | 190, 149, 128 | No |
| On 12 cores of a crowded machine, with the same engine | 59, 50, 36; all scores' 48, 46, 36 | 106, 127, 56 | Right, and no bin moved twice |

A time limit of ours ended the first three during their checks, so they gave neither the p99 of all scores nor the bins that moved twice. No cluster of M5 made a plan under even load, nor did the fourth of M6.
**M6 is not shown to be met, so the autopilot stays off for new jobs.** Nearly all of the excess is in a turn's first second: the first step begins after 180 to 360 ms, and its handoff takes 40 to 150 ms. Only a move ahead of the load can avoid that, as a [forecast](forecasts.md) makes from the second day on.

## A hot worker without the autopilot

`experiments/controller/benched.py` gives the scores' p99 in its last ten seconds. No worker was seen to be demoted.

| Machine | Hot worker first | Control | Checked |
|---|---|---|---|
| Quiet, 8 cores | The worst second had 58 ms or less | Up to 86 | No, for the same time limit |
| Crowded, 12 cores | 80 | Not run | Right |
| The same | 105 | 28, but calibrated to half the rate | Right |
| The same | **19,589** | 35 | Right |

**So twice the control is missed.** In the last run, the hot worker was about 2 s behind when its output stopped being acknowledged. It went on applying events with 95% of its thread, and gave the log 1% or less, while the load's own appends took under 35 ms.
After 12 s it was evicted for not reaching the log. Its cold standbys then replayed for 12 s, and three workers could not carry the load. The other two runs on that machine also reported a wait for the log, and got over it.
That is [surge-2](bugs/surge-2.md): the worker fell behind in its ledger, which its standbys' hedges filled.
