# An event's budget in the whole engine

## The problem

T1-long [last gave](blocks-and-links.md#beside-flink-with-no-neighbours) 1.43 to 1.84 times Flink's events for each CPU-second. Twice is the least that counts, and three times is the aim.
Strands, hedging and digests had joined the engine since, so this work began with a profile of every thread in that case.

**Twice is missed in all three checked runs, which gave 1.74 to 1.95 times.** The profile shows no cost of the newer features, and the changes below gain about 5%.

## The budget

async-profiler sampled the worker and both coordinators of fe3b9124 every millisecond, from 30% to 95% of the events, with one broker on the same four processors.
The machine had a load of 160 on 32 cores. The run took 3,780 ns an event, where a quiet host gives 2,000 to 2,300, so read the figures as proportions. The samples cover 3,550 of those. What is paid by the second is overstated.

| Part | ns an event |
|---|--:|
| The job's calls: decoding, reading cells, its own code, the window's row and encoding | 720 |
| Committing, numbering and framing | 330 |
| Loading records, cells and rows ahead | 380 |
| Parsing, sorting and beginning calls | 250 |
| Closings and later stages | 145 |
| Kafka's client and the kernel | 155 |
| The writers' upkeep | 165 |
| The writers' other time, mostly in the collector's barriers | 145 |
| **The writers** | **2,290** |
| The collector's threads | 280 |
| Compilers | 260 |
| Checkpoints | 180 |
| The worker's other threads | 90 |
| The leader; the coordinator that stands by | 340; 105 |

Neither strands nor hedging had 10 ns in any thread. The worker allocated 520 bytes an event: 310 in the job's call, 79 for fetches and 48 for outgoing batches.
Each young collection traced the tables and agenda entries of late windows, of which about 48,000 and 46,000 were alive.

## What was changed

| Change | Why | What it gained by itself |
|---|---|---|
| The compiler inlines methods that it has compiled to 8,000 bytes, not 2,500 | The job's function and much of the output's path stayed calls. | The writers took 1,492 ns against 1,670, and less in each of four runs. The compiler took 38 more. |
| A sweep loads only a bin's large tables | Late values open a table each, and a sweep followed them all. | 57 → 15 ns in profiles |
| A sweep's records are loaded in three short loops | Few misses overlapped. | 1,094 → 1,069 and 1,123 → 1,074 ns in the harness, with equal digests |
| A sweep goes on in the next turn | When threads were interrupted, a sixth of the events ran unswept, at 1,681 ns against 1,156 in the harness. | None ran unswept in the next profile. Reading a block again costs 22 ns. |
| Large and small spare buffers are kept apart | Small batches took the large buffers. | 48 → 21 bytes an event |
| Closings and later stages compile in smaller methods | Each new case discarded them whole. | Compilers took 124 ns against 142. |
| A table of windows has four objects, not six | The collector traces each. | Its threads took 121 ns against 139, with the buffers' change. |

**Only the first shows in whole runs.** Four clusters ran side by side on a quiet 32-core EPYC host, each on eight processors with one broker, and changed places between runs. Their output was not checked.

| ns an event: all; the writers | First | Second | Third | Fourth |
|---|---|---|---|---|
| Before | 2,811; 1,875 | 2,277; 1,589 | 2,031; 1,497 | 2,079; 1,502 |
| All changes but the first | 2,893; 1,947 | 2,266; 1,665 | 2,015; 1,453 | 2,193; 1,615 |
| All changes | 2,558; 1,647 | 2,266; 1,556 | 1,876; 1,354 | 2,010; 1,409 |
| All but the first, with later and lazier collections | 2,845; 1,889 | 2,339; 1,662 | 1,851; 1,380 | 2,046; 1,526 |

From the profiles we had expected the other six to save 200 ns together. They saved nothing that these runs can see, and we did not find out whether one of them costs what the others gain.
The profiles were from a crowded machine, where misses and interruptions cost more. The larger methods' effect on a move's latency was not timed by itself.

## Not kept

| Attempt | Result |
|---|---|
| `ZAllocationSpikeTolerance=1`, with less compaction (the last row above) | The collector took 107 ns against 121, and never stalled. That is too little for a smaller reserve against bursts. |
| Sweeps four times as large | 1,144 against 1,156 ns in the harness |
| Inlining up to 16,000 bytes, or fewer cuts in the path | The best rounds took 729 and 754, or 712 and 716 ns, against 689 and 672. |
| No unrolling, no safepoints in loops, 64-byte copies, trusted final fields, or earlier prefetching for allocations | The best rounds took 674 to 742 ns, against 672 to 738. |

## Beside Flink

`./tidewater bench T1-long --peer flink` ran three times at f261d292, with no run discarded, on a 32-processor EPYC machine that ran nothing else. Its files were in memory, and 56 GiB of that had been touched before.
Every output of Tidewater and every score of Flink was checked.

| | First | Second | Third |
|---|--:|--:|--:|
| Tidewater, thousands of events for each CPU-second | 561 | 518 | 568 |
| Flink | 289 | 298 | 303 |
| **The ratio** | **1.95** | **1.74** | **1.87** |
| Flink's ns an event | 3,466 | 3,353 | 3,301 |
| Tidewater's | 1,781 | 1,932 | 1,761 |
| Of those, the writers | 1,302 | 1,368 | 1,290 |
| Compilers | 131 | 151 | 114 |
| Coordinators, about | 100 | 135 | 105 |
| Checkpoints | 96 | 104 | 83 |
| The collector | 59 | 89 | 71 |
| Processors waited for the host, s | 2.1 | 0.6 | 0.7 |

Both engines were faster than in the earlier runs, in which the host stole 14 to 66 s. So most of the rise from 400,000 is the machine's, and the changes' own gain is the 5% above.

## Panes and bridges

Neither was built. Both change what a job stores, so they need new rules and a round of fault tests.

- **Panes** would keep one row for each slide, and merge them when a window closes. That suits only an aggregate with a `ProvenMerge`. A value that overflows a sum is now rejected at once, and would then fail a closing instead. A late value has to reopen just the windows that have closed. Until then a value costs one row's update for each window that it falls in.
- **A bridge** has one ferry for each eight lanes that the job was created with, and eight at most. Each home lane takes its time from one ferry. More ferries after a resize need each moved lane's copies to end at agreed offsets in all bridged partitions, and [a fence](ferry-fence.md) behind them. Each ferry also fetches the whole topic.

## What stands in the way of three times

Twice Flink allows 1,650 to 1,730 ns an event in those runs, which takes 3 to 13% less. Three times allows 1,100 to 1,160, which is less than the writers alone.

All but the writers takes 470 to 560 ns, so the writers would have to come down from 1,300 to between 550 and 680. The harness has no Kafka, closings, checkpoints or upkeep, and its best rounds take 670 to 740.
So the bare loop already takes all that the writers may, and no compiled method has more than an eighth of them. We expect three times to need code that is generated for each job, works on cells in place and allocates nothing.
That would also spare most of the collector's work, but it takes another API for codecs.
