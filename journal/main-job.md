# The main job and its target

**Problem.** "Fast live migration" can be measured many ways, and most of them flatter the engine. We had to fix one
job and one number before building anything.

**The users.** A fleet of 4 million vehicles sends 2 million events a second. State is 6 TB over 400 workers, the p99
of output latency must stay under 50 ms, and they rebalance every day.

**What follows from those numbers (reasoning).**

1. A worker sees 5,000 events/s, about 0.4 MB/s, and holds 15 GB. No useful part of that state can move in 50 ms, but
   a minute of its input is only 24 MB. So state should be copied early and slowly, and catch up by replay.
2. 400 workers make 160,000 pairs, each with 12 events/s. All-to-all traffic would cost more than the work, and a
   minimum over all workers runs at the pace of the slowest. So progress should stay local where the answer allows.
3. A commit on the output path uses up the latency target (see [the ledger](ledger.md) and the entry on the log).

**Options for the headline.**

| Candidate | Why not, or why |
|---|---|
| Time to finish a move | Users don't mind a slow move. They mind one that shows. |
| Mean or sampled latency | Hides a stall of a few bins. Meces plots one record a second per sink. |
| Latency from the actual send | A stalled sender then hides the stall. |
| Word count | One integer of state a key: nothing to move, and no timers or second stage. |
| **p99 of the fleet job's scores during a move, from the due time to a `read_committed` consumer** | Chosen. It includes both trips through the log, and moved keys are also reported apart. |

The [fleet job](../docs/fleet-job.md) is defined in integers, so that a checker outside the cluster can compare every
byte. It has 1 KiB cells, timers that all fall due in one millisecond, and two re-keyings, one of them order-sensitive.

**The peers, before any code of ours** (one short run each, 4 engine cores, three loopback brokers, 100,000 uneven
vehicles, exactly once; other load on the machine moved results by about 1.5x):

| | Best peer | Figure |
|---|---|---|
| Scores p99 at 100,000 events/s | Flink, heap and changelog, 100 ms checkpoints | 305 ms |
| Scores p99 at 20,000 events/s | Kafka Streams, memory, 20 ms commits | 164 ms |
| Longest delay in a rescale of 1.9 GiB | Kafka Streams; Flink | 1.8 to 3.0 s; 5.4 to 7.8 s |
| Events per engine CPU-second | Flink, heap, 10 s checkpoints | 148,000 |

**Target.** p99 during a move within 1.25 times steady state (2 times is the promise), under 50 ms in every second, and
five times the best peer's events per CPU-second. [Performance](../docs/performance.md) has every row.
