# Writing to somebody else's topic

**The problem.** A team that tried to move a Flink job could not. A sink had to be empty, have `LogAppendTime`, and let the leader trim it. An empty topic of twelve partitions under two lanes got records in two, in silence.
Two features were asked for: adopting a topic as its only writer, and an export for a topic with other writers or other timestamps.

## One mechanism for both

Lanes write an ordinary sink, and a copier takes that to the adopted topic. [The architecture](../docs/internals/adopted-sinks.md) has the protocol. The rivals were rejected by reasoning, and not built.

| Design | Why not |
|---|---|
| Lanes write the topic directly | A bin is a range of hashes, so its keys lie in up to all of the topic's partitions. Its output is then no prefix of one log. Cuts, marks and checkpoints would need a count and a digest for each bin and partition, and rollbacks would have to compare them all. Each takeover would fence and scan brokers outside its lane, which [open senders](open-senders.md) has just ended. The topic's own retention could stop bins. It would save one trip through Kafka. |
| A last stage with a lane for each partition | It needs no new protocol. But an exchange costs that trip too, and waits for the slowest worker of the whole job. The topic could never grow, and its retention could still stop bins. |
| A copier with Kafka's transactions | Consumers that read uncommitted records would see repeats, output would wait for commits, and Kafka 4.3 and 4.4.0 can give a transaction the wrong outcome. The simulator could not run it. |
| The copier as a stage, like a bridge | Tenures would come for free. But each layout has its own ledgers, so resizes, restores and rollbacks would each have to hand its position over. |

The copier's position therefore lies in a log of its own, which outlasts layouts. Nothing in a lane knows of it, so the rule that a lane waits only for its own machines still holds. Only the copies wait for the topic's brokers.
A copier shares a producer id with no writer, so a refused record stops no bin.

Who should copy is only a hint: the owner of a lane's first bin. A claim is a compare-and-set, and the claimant fences its predecessor itself, so two rivals cost only time.

## What went wrong on the way

The copiers have seeds of their own, with no job around them. The first thousand found no fault under kills, pauses, rivals, growth or cleaning, and eleven after losses:

- A successor passed over the copies that its scan had found, but kept no landmark of them. Their loss was then never noticed. A log also watches only its own appends, so a successor now looks for inherited landmarks before it replaces them.
- The staged sink could go back between the comparison and the first read, so that other records were passed over.
- A search waited for ever for an end that a loss had taken back.
- In a compacted topic only the last copy is compared, which hid a gap that a loss had left.

Later seeds found three more. A batch that was found after a lost answer left no landmark. A copy log that went back to before a growth had the scan assume too few partitions.
And two rivals could overtake each other for a minute, so the wait before a claim now doubles. Reading the code showed that a restore which adopts the former job's sink would have gone on trimming it.

A broker remembers a producer from its latest *timestamp*, so a batch of old events may be forgotten at once. Such a batch is never sent again after a lost answer. The copier starts afresh instead, and its fence has the present time.

Flink commits a group's offsets in the background, and a failure is only logged. The example therefore takes them from the savepoint.

## What it costs

`experiments/adopted-sinks/run` echoes records of 100 bytes through two lanes, with three stock brokers, two workers and the clients on eight cores. It times the last 8 s of 16, in processes that have just started. Four such clusters ran side by side, six times.
In the first three rounds the host withheld many of the machine's cores, so output waited for seconds and two rounds were cut off. The table has the range of the other three, of which one lost some cores too.

| Sink | Records a second | p50, ms | p99, ms | Writers, µs a record | Copiers, µs a record |
|---|--:|--:|--:|--:|--:|
| Ordinary, before this change (one run) | 50,000 | 32 | 116 | 9.7 | |
| Ordinary, after it (two runs) | 50,000 | 44 to 47 | 129 to 136 | 8.6 to 8.7 | |
| Adopted, 12 partitions | 5,000 | 81 to 111 | 198 to 271 | 46 to 51 | 40 to 45 |
| Adopted, 12 partitions | 50,000 | 106 to 147 | 273 to 540 | 5.3 to 5.6 | 4.3 to 4.5 |
| Adopted, 120 partitions | 50,000 | 184 to 419 | 859 to 2,302 | 3.5 to 4.2 | 3.3 to 4.2 |

The copiers' threads took about a fifth of a core at both rates and both widths, so their cost follows requests and not records. An adopted sink had about three times an ordinary one's latency here, and a topic of 120 partitions made that much worse.
These clusters were cold and short of cores, so none of the latencies is that of a warm job.

An ordinary sink's path gained one branch, and its writers took no more time for a record. Its latency was higher in both runs than in the one before. So few runs cannot tell that from noise, so that comparison has to be made again.

## Where the wait goes

The meter now splits the mean wait by the brokers' stamps in each topic. These runs had the same clusters on eight cores each of a machine that ran nothing else, at 50,000 records a second, and timed the last 12 s of 24. Old and new ran in turn, three times. The first round had the most stolen time.

| Sink | Rest after a round | p50, ms | p99, ms | To the source | To the staged sink | To the copy | To the consumer |
|---|---|---|---|--:|--:|--:|--:|
| Ordinary | | 22, 17, 17 | 86, 72, 72 | 14 | 5 | | 3 |
| 12 partitions | None | 82, 47, 45 | 310, 118, 116 | 28 | 9 | 8 | 7 |
| 12 partitions | 0.2 ms a batch | 65, 56, 42 | 210, 336, 97 | 39 | 11 | 12 | 10 |
| 120 partitions | None | 1,014, 93, 94 | 5,180, 327, 366 | 61 | 17 | 19 | 16 |
| 120 partitions | 0.2 ms a batch | 114, 98, 78 | 443, 484, 263 | 57 | 18 | 22 | 16 |
| 120 partitions | 0.5 ms a batch | 80, 70, 61 | 594, 292, 163 | 35 | 11 | 26 | 12 |

The last four columns are medians of the runs' means, in ms. We had expected the copier to be the slow part. It takes about one trip through Kafka, like the lane before it.
Over half of the wait is gone before the record reaches the *source*, and that part grows fourfold with the adopted topic's width. An unpaced copier sends a new batch for each partition as soon as the last is answered, so it keeps the brokers busy at any rate, and all else queues behind that.

A copier that has caught up now rests for 0.5 ms for each partition beyond eight that it has just written, and for 100 ms at most. That is 2 ms for 12 partitions, as in the third row, and 56 ms for 120, against 60 in the last. The formula itself has not been timed.
For the wide topic it takes about a quarter off the p50, and 45% off the copiers' processor time, which was 5.1 and 5.3 µs a record in the sound runs and is 2.7 to 2.9. The p99 is within the noise. For 12 partitions it gains nothing that three runs can show.
A backlog and a lone record never wait for it. With idle brokers, it adds up to 28 ms to the mean wait of a busy topic of 120 partitions, which has not been timed either.

**What is left.** An adopted sink of 12 partitions still has 2.5 times an ordinary one's p50 here, and its brokers work for twice as many records. No run has had warm brokers with cores to spare. Copiers do not keep the cluster's beat, so many lanes together can still send too many batches.
A successor also scans what all copiers have written in the last second, and a move of a lane's first bin pauses the copies of the whole lane. Neither has been timed.

## Checks

- The last 3,000 seeds of the copiers passed, and they find all twelve planted faults. One was at first missed in 1,000 seeds: a claim that forgets an earlier holder. It needs a claimant that dies before its fence, which is now a fault of its own.
- `examples/cut-over/run` counted each of 202,068 payments once, 41,312 of them by Flink, and a second run each of 161,220. Output waited for 65 s and 47 s on four busy cores.
- Two fault scripts take an adopted sink through kills, pauses, moves, an upgrade, a resize, restores, refused records and deleted output on stock brokers. Losses have been tried only in the simulator.
- `chaos` kept every promise through twelve faults, one at a time, at 150 events a second. A run with three at once and 1,000 a second, on starved cores, fell five minutes behind and was ended before its check.
