# Writing to somebody else's topic

**The problem.** A team that tried to move a Flink job could not. A sink had to be empty, have `LogAppendTime`, and let the leader trim it. An empty topic of twelve partitions under two lanes got records in two, in silence.
Two features were asked for: adopting a topic as its only writer, and an export for a topic with other writers or other timestamps.

## One mechanism for both

Lanes write an ordinary sink, and a copier takes that to the adopted topic. [The architecture](../docs/internals/architecture.md#an-adopted-sink) has the protocol. The rivals were rejected by reasoning, and not built.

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

## Checks

- The last 3,000 seeds of the copiers passed, and they find all twelve planted faults. One was at first missed in 1,000 seeds: a claim that forgets an earlier holder. It needs a claimant that dies before its fence, which is now a fault of its own.
- `examples/cut-over/run` counted each of 202,068 payments once, 41,312 of them by Flink. Output waited for 65 s on four busy cores, most of that for the start of Java processes.
- Two fault scripts take an adopted sink through kills, pauses, moves, an upgrade, a resize, restores, refused records and deleted output on stock brokers. Losses have been tried only in the simulator.
- `chaos` kept every promise through twelve faults, one at a time, at 150 events a second. A run with three at once and 1,000 a second, on starved cores, fell five minutes behind and was ended before its check.
