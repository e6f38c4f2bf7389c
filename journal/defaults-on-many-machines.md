# The defaults, a closing's alerts and a busy leader, on separate machines

## The questions

Every earlier run on separate machines used `replicated` with a declared partitioner, and one worker on each machine. One machine cannot stand in for these cases, since its brokers share a disk and its workers share their cores.

1. Does the job hold with all defaults, when each broker syncs a disk of its own and each worker waits for the others' frontiers?
2. [Among 400 workers](four-hundred-workers.md), closings set the alerts' p99. Is the alerts' frontier late then, or the way from the leader to the receivers?
3. Do five workers on two machines work, as the run of 1,000 needs?

## Method

Each row is one run of `experiments/many-machines`, with 200,000 events/s, 400,000 vehicles, 3.6 GB of state, ten lanes and one standby. There were 40 machines of two cores for the workers, six brokers and two machines of the load with four, and two coordinators with two.
The build was 09bb2442 with `frontier-trace.patch`, which logs each frontier's lag ten times a second. They were shared VMs, and a tenth of the workers lost a quarter of their time or more. In the first two runs all scores came, and `verify` passed.

| Typical; slowest 1%, ms | The floor | Scores | Alerts | Vehicles' windows |
|---|--:|--:|--:|--:|
| `replicated` and `java`, steady | 34; 160 | 37; 121 | 112; 289 | 206; 602 |
| A tenth is drained | | 42; 169 | 107; 513 | 252; 949 |
| It gets its share back | | 35; 92 | 77; 176 | 206; 651 |
| The rush hour moves, with the autopilot | | 38; 405 | 90; 421 | 176; 763 |
| An owner and its standby are killed | | 58; 405 | 145; 6,225 | 352; 2,605 |
| **All defaults,** steady | 54; 242 | 187; 447 | 283; 614 | 534; 1,134 |
| A tenth is drained | | 173; 567 | 295; 719 | 430; 1,974 |
| A worker is paused for 10 s | | 163; 430 | 262; 930 | 405; 1,652 |
| One is killed | | 183; 405 | 272; 614 | 664; 1,718 |
| **100 workers,** steady | 78; 313 | 58; 202 | 2,054; 7,010 | 211; 1,090 |

## What they show

**The defaults hold, at five times the typical latency.** The worker's part of a score's wait grows from 8.5 ms to 118, since it waits for the frontier of all lanes. Each of the other three parts about doubles. A drain raised the scores' p99 1.3 times.

**Closings no longer hold the alerts' frontier.** In the first half second of a closing it was typically 61 ms behind, and 110 in the worst tenth. At other times it was 39 to 51. The leader's appends added 2 ms at most to the typical figures.
Its worst lags, of up to 580 ms, fell in other seconds, and were in all lanes at once. That points to the leader's own machine, which was idle for 4% of the time then.

**With both copies lost,** the fences took 1.4 s, the sinks' scans 0.9 more, and the replay from the store ended 5.6 s after the eviction. The target is 5 s.

## A busy leader

With 100 workers, the leader's machine was full, and the reports that it read were up to 2.5 s old. It then heard fewer than half of the writers that the other coordinator did, which is a reason to replace it. The successor fared no better, so the lead changed ten times in 80 s.
Four commands to drain failed, and a killed worker's keys waited 15 s. A profile was recorded on one coordinator meanwhile, which added to its load.

| Found | Changed | Result |
|---|---|---|
| Its heap of 1 GiB was collected to stay under a quarter of that. Some 41 MB were alive, and 120 MB were allocated each second. That took a quarter of a core even with 40 workers, and safepoints took up to 700 ms. | **A job with many lanes or bins may use three quarters.** | In three further runs the heap had 6 GiB. The collector then took 1% of a core or less, and the lead never changed. The new share was not run with 1 GiB. |
| A quarter of all that it allocated was strings, from reading sets of bins. | **`BinSet.parse` makes none.** | Not measured alone. |
| Writers report at a fixed pace, whatever the leader can read. | `slower-reports.patch` has the leader stretch that up to eight times, while its link's thread is over 50 ms late. | No gain, so it is not kept. |

Those three runs had 120 workers on the same number of machines, which was too many for them. All scores came, and `verify` passed. The hosts grew slower from the first run to the second, as the floor shows.

| Steady: typical; slowest 1%, ms | The floor | Scores | Alerts | The leader's machine was idle |
|---|--:|--:|--:|--:|
| Unchanged | 31; 64 | 65; 1,007 | 283; 1,355 | 2% |
| Slower reports, and no strings | 53; 313 | 128; 1,718 | 456; 2,313 | 7% |
| Those, and three quarters of the heap | 85; 267 | 86; 2,992 | 567; 2,933 | 10% |

The patch suspends hedging while it is in force, which was most of the time, so it may even have done harm. **A leader that is short of processors can still lose the lead to one that is no better off,** which is leader-1 among the known issues.
