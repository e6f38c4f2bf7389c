# Timing the event's path and the controller together

The hooks for erasure, strands, hedging and the gate had not been timed together, and the controller's latest rules had not been timed with processes.
**An event costs about what it did, but a tripled worker is relieved much later than before. M5 and M6 are both missed.**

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
The cause was not traced, and 101 commits lie between the builds. Their bisection with this command is the next step.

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
