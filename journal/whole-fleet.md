# The whole fleet on one machine

## The problem

T3 is 2M events/s from 4M vehicles on one 32-core machine, through a move. Its first runs gave no result. All cores
were busy, ten of them with the load and the check that ran beside it.

## Checking afterwards

The reference needs several microseconds for an event, and should stay plain. Three replicas of a run's logs do not
fit. The options, by reasoning:

| Option | Verdict |
|---|---|
| Check a sample of the keys | Not every output. |
| Keep a digest of each bin's output | The reference still needs the input, and a digest cannot name the wrong record. |
| Copy the logs with a consumer | Takes processors, and adds fetches to the brokers. |
| **Hard-link one broker's finished segments before trimming** | Chosen. It takes no processor time, and the same check reads them afterwards with Kafka's parser. |

The generator also kept a vehicle's five fields in five arrays. Cache misses there were about 40% of its time in a
profile, so they are now together. At 2M events/s, sending takes 1.6 cores and timing 0.8.

A run had once outlived SIGTERM. That did not happen again: `bench` ended in 5 s and deleted its 9 GB. The script that
wrapped it did not pass the signal on, which may have been the cause, and now it does.

## Attempts on the engine

At this size a thread has about 290,000 timers at a closing, and the exchange then brings it as many records or more.

| Change | Why |
|---|---|
| Forecasts ([journal](forecasts.md)) | Their limit covers only a seventh of these timers. |
| A key's due timers are found by hash | The binary search was about a tenth of the writers' time in a profile. |
| Later stages take short slices while fresh events wait | Events had only half of the thread while the exchange's records were applied. |

| Where | Commit | Events/s for each thread | Writers' processor time | Scores p50 | p99 | Checked |
|---|---|--:|--:|--:|--:|---|
| 3 workers pinned to 12 processors of a shared machine, 267,000 vehicles each, profiled | before the last two | 133,000 | 88% | | 1,380 | Yes, after a drain of 180 s |
| 2 workers there, 333,000 vehicles each, profiled | after | 83,500 | 68% | 5.3 | 34 | No, stopped early |
| Quiet VM, `T3 --seconds 10 --rate 1000000` | 0a2a7ca | 83,000 | 92% | 166 | 1,212 | No, stopped after 170 s |
| Quiet VM, `T3 --seconds 10` | 0a2a7ca | 167,000 | 96% | 999 | 2,196 | No, ended during the drain with 118 GB in memory files |

The first two rows differ in rate too, so they do not show what the changes gained.

A quarter of T3's vehicles and state (1M, 2 GiB) on four workers, pinned to 12 processors of the shared machine, holds
through a drain. These are single runs at c82bdf3 with a steady phase of 10 s, and every output was checked.

| Events/s | Drain, s | Steady p99 | p99 with the move | Worst second | Vehicle windows' p99 |
|--:|--:|--:|--:|--:|--:|
| 125,000 | 9.2 | 19.8 | 15.1 | 51.5 | 827 |
| 250,000 | 11.9 | 19.6 | 22.8 | 33.5 | 1,970 |

## Sixteen workers and a spare

Each row is one run of `T3 --seconds 10` on a 32-core VM that ran nothing else. The last two are at 8be2ca0, after
[the work on closings](closings.md), and had every output checked. *Wait* is the seconds that the processors waited for
the host's, and above about 10 the host shows in the figures.

| Events/s | Drain, s | Steady p99 | With the move | Max | Writers' cores | Compilers' cores | Wait |
|---|--:|--:|--:|--:|--:|--:|--:|
| 500,000, before that work | | 61 | 94 | | | | Disturbed |
| 500,000 | 21.6 | 324 | 4,130 | 5,180 | 7.9 | 3.5 | 37 |
| 250,000, with 15 s more of warm-up | 12.3 | 52 | 324 | 557 | 5.8 | 3.5 | 535 |

None holds, and none was undisturbed. The second is far worse than the first, and we did not find out why. Seventeen
JVMs were still compiling in its steady phase. Since cc329eb and 6992d8d each of them sees 32 cores, and so compiles
early and with every branch, although together they have no core to spare. That was our guess, and it was wrong.
These are at 0bb0eac and 500,000 events/s, with every output checked:

| | Drain, s | Steady p99 | With the move | Writers' cores | Compilers' cores | Wait |
|---|--:|--:|--:|--:|--:|--:|
| As it is | 12.7 | 461 | 635 | 8.1 | 3.1 | 19 |
| The compiler's flags from before those commits | 26.8 | 428 | 6,820 | 8.7 | 1.6 | 4 |
| As it is, with the data in memory files. It was killed before its check, probably for lack of memory | | | 1,237 | | | 104 |

## Where it stands

**T3 is missed, and the highest rate that holds was not found.** It is below 1M events/s, and no run of the whole fleet
has held at any rate. The workers do keep up with 2M events/s, one to three seconds behind, because an event costs less
in a backlog. In the steady phase they used 15 cores with their compilers and collectors, and the brokers 9. The same
load for each thread took a third more processor time there than with most cores idle. A drain is paced by latency, so
it crawls when the latency is bad before it starts.

## Was it a regression?

The run that gave 61 and 94 named no commit. So b9fcce8, from before the work on closings, ran in turn with 9b4b55e, at
500,000 events/s with the data on disk. At b9fcce8 the case had 12 workers and no spare, so **the pairs are not alike**.

| | b9fcce8 | Wait | 9b4b55e | Wait |
|---|---|--:|---|--:|
| 1 | The disk filled before the load had ended | 240 | No result in 215 s | 25 |
| 2 | The same | 221 | 117 → 6,910, drain 18 s, checked | 9 |
| 3 | 4,096 with the move; the disk filled during the check | 29 | 218 → 9,630, drain 14 s, checked | 37 |

The older code is seconds late too, so the work on closings did not bring that about. Whether it made it worse is still
open. In both checked runs the worst seconds came *after* the drain, and in one the drain itself had a p99 of 231. In
the steady phase the brokers' threads already waited for a processor about as long as they ran, and the writers a third
as long. Our guess is that the machine's processors or disk give out, but neither was measured in those seconds.

Once closings had become small, 500,000 events/s [held through a drain](full-size.md).
