# lanes-1: Kafka loses a producer's first records in a new partition

- **Found by** `experiments/resize-promises`. It is open in Kafka 4.4.0.
- **How it showed.** A source went from 4 partitions to 16 on saturated cores. Idempotent librdkafka producers with five requests in flight reported success for several records of that second that had no output.
  We looked for five of them, and they were in no partition's files. The next run lost none.
- **Likely cause.** KAFKA-15591. A new leader refuses a producer's first batch because it is not ready, and then takes the second, since it lets an unknown producer begin at any sequence.
  librdkafka concludes that the first was written too. By that report, Java's producer fails it after `delivery.timeout.ms`. Tidewater's own appender sends its first batch alone.
- **The first answer.** `resize` and a restore added partitions to a source only with `--add-partitions`, by which the operator said that its producers were stopped or had one request in flight.
- **Not shown.** That advice follows from the cause, and no later resize with such producers lost a record. But the race is rare: 40 additions of partitions with no job running lost nothing under either setting.
- **Not built.** A broker could demand that an unknown producer begins at 0, but that would also refuse one that it has forgotten. No call of Kafka's API closes the gap.
- **Test.** `RenumberedBatchTest` shows the broker's half.

Ended by [annexes](../annexes.md): Tidewater adds no partition to a topic that producers write, and `--add-partitions` is gone. `RenumberedBatchTest` now asserts what the broker does, and `JobRestoreTest` and the simulator that a source keeps its partitions.

## On Tidewater's own brokers

Annexes left the same race for any topic that has just been created, and for any producer that a partition does not know.

- **Reproduced** by `testing/fault-scripts/brokers/first-batch`. It pauses a broker for a second, creates a topic that this broker leads, and has 60 librdkafka producers send eight records each.
  On 0.5.0, the first topic lacked three confirmed records, each its producer's first. In a second run, 5 of 18 topics lacked between 1 and 140.
- **First fix.** The broker notes each batch when its request is parsed, which is before anything can refuse it. A log forgets the note when it takes a batch of that producer, as leader or follower.
  It refuses an unknown producer's batch that follows the noted one, with "not the leader". In 24 topics, every confirmed record was then logged.
- **Cost.** Two more methods of Kafka are changed at start, and each batch costs a broker three operations on a hash map. A note of a batch that never comes again can hold up a producer that the log has forgotten, for about ten minutes at most.
- **What remains.** If the first batch goes to one broker and the second to its successor, the successor has no note. We had thought that only Java's client does that, which reports the first as failed.
  **But `all-faults.py` with seed 106001 lost 3,830 confirmed records of librdkafka 2.0.2 in this way.** A new producer's first logged batch in one partition had sequence 3,830, after the brokers had restarted and the leader had changed. The producer confirmed all earlier records, with no offset.
  **Second fix.** A broker now refuses an unknown producer's batch that does not begin at 0, until that batch comes again. That costs a producer that the log has forgotten one retry.
  An outside test paused the leader during new producers' first batches. Before the fix 25 of 240 lost a confirmed record, and with it none of 540 did. Forgotten producers of both clients went on within 0.6 s.
  That was a guess. If librdkafka's thread for the former leader stalled for 120 to 450 ms, the second batch came again before the first, and 12 of 80 producers lost a record.

| Option | Verdict |
|---|---|
| Demand sequence 0 in an empty partition, as Kafka's own fix does | It protects only the first of several producers. |
| Demand sequence 0 of every unknown producer | It refuses one that the log has forgotten. Chosen in the end, as the next section tells. |
| Close the connection after a refusal | It needs no notes, but each change of leader would disturb the connection's other partitions. Not built. |
| Note what arrives | Chosen at first. The notes now only help to choose the answer. |

The script first demanded that every record is confirmed. With and without the fix, librdkafka sometimes fails records by itself with `_UNKNOWN_PARTITION` or `_DESTROY`, so the script allows those two errors.

## The rule without an exception

A log now takes nothing but sequence 0 from a producer that it does not know. That ends the loss. The hard part is the answer, since a new producer must go back to its first batch,
a forgotten one must renumber, and the broker cannot tell them apart. The clients' sources give these constraints:

| Answer | librdkafka | Java's producer |
|---|---|---|
| "Not the leader" | It sends the batch again. A forgotten producer does so until its records time out. | The same. |
| "Unknown producer" | It renumbers if this was the batch's first try and all earlier ones are answered. Otherwise the producer ends with a fatal error. | It renumbers, even if the true leader has the batch. From a deposed leader, that is [K2-7](K2-7.md) again. |
| "Unknown producer", without the log's start | As above. | It sends the batch again. |

So neither "always say unknown" nor "say it only after a proof", as `SequenceGaps` does, serves both. The first ends new librdkafka producers at a change of leader, and the second ends every forgotten one. `FirstBatches` answers in three steps:

1. **"Not the leader"** while an earlier batch is noted, for 75 s after this broker has taken the partition over, and while it hears nothing from the controllers. A first batch may then be with another broker.
2. **"Unknown producer" without the log's start** otherwise.
3. **The same with the start,** once the batch has come again and the broker has proved that it has led since. No log can then have the batch.

Time only chooses between the first two, and neither takes a batch. It took two more patches of one place each: one notes when a broker begins to lead, and one leaves the start out.

**Tidewater's own writer** reads the true reason from the message, and numbers its batches from 0 again. If the batch had been sent before, it retires instead, since the late request could have the very sequence that the log expects next.
Retiring always would be simpler. But a broker's crash forgets every producer whose batches have been trimmed, and each would have cost a takeover.

| Check | 0.6.0 | Now |
|---|---|---|
| A proxy refuses librdkafka's first batch once and three times, and an idle producer is forgotten; three runs each | A confirmed record is lost after three refusals | 144 of 144 records confirmed and logged once |
| `first-batch-leaders`: new producers of both clients, through nine pauses, three kills and the elections back | No loss either, since no client thread stalls in it. It guards against what the new answers could cause. | 547 producers and 64,814 records: none lost, doubled or failed |

**`all-faults.py` kept every promise with seed 106001 at ed5e2901,** on eight cores, with `--partitioning any --life lanes savepoint` as in the run that had lost records: 56 crashes, two lost logs and 1,163,971 acknowledged inputs.
That was its fifth run since the fix. The fourth was void, since its Python lacked librdkafka. The first three had missed a time limit, and nothing was changed for this one but the cores. On four cores of a machine with a load average of over 120, two runs with `--life lanes savepoint` lost and doubled nothing, but their resize was not decided in time, which ends the faults early.
0.6.0 failed there in the same way. A third run, without those steps, went through 86 crashes and two lost logs with 1,793,122 inputs. It also kept every promise but that of recovering in time.

- **What it costs.** A forgotten librdkafka producer whose first batch since then meets step 1 gets a fatal error later, and its application has to make a new one. That takes a producer that was silent on a partition for longer than the input's retention. Nothing that was confirmed is lost.
  A forgotten producer of Java's client waits up to 75 s in that case. An open transaction of librdkafka has to be aborted.
- **On a stock Kafka** the fault remains, and `max.in.flight=1` excludes it. Kafka 4.5 is to correct it only for a partition that has never had a record.
- **Tests.** `FirstBatchesTest`, `ForgottenProducerTest` and `RenumberedBatchTest`.
