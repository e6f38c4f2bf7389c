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

- **Reproduced** by `experiments/fault-scripts/brokers/first-batch`. It pauses a broker for a second, creates a topic that this broker leads, and has 60 librdkafka producers send eight records each.
  On 0.5.0, the first topic lacked three confirmed records, each its producer's first. In a second run, 5 of 18 topics lacked between 1 and 140.
- **Fix.** `FirstBatches` notes each batch when its request is parsed, which is before anything can refuse it. A log forgets the note when it takes a batch of that producer, as leader or follower.
  It refuses an unknown producer's batch that follows the noted one, with "not the leader". In 24 topics, every confirmed record was then logged.
- **Cost.** Two more methods of Kafka are changed at start, and each batch costs a broker three operations on a hash map. A note of a batch that never comes again can hold up a producer that the log has forgotten, for about ten minutes at most.
- **What remains.** If the first batch goes to one broker and the second to its successor, the successor has no note. We had thought that only Java's client does that, which reports the first as failed.
  **But `all-faults.py` with seed 106001 lost 3,830 confirmed records of librdkafka 2.0.2 in this way.** A new producer's first logged batch in one partition had sequence 3,830, after the brokers had restarted and the leader had changed. The producer confirmed all earlier records, with no offset.
  **Second fix.** A broker now refuses an unknown producer's batch that does not begin at 0, until that batch comes again. That costs a producer that the log has forgotten one retry.
  An outside test paused the leader during new producers' first batches. Before the fix 25 of 240 lost a confirmed record, and with it none of 540 did. Forgotten producers of both clients went on within 0.6 s.
  **It is still open.** If librdkafka's thread for the former leader stalls for 120 to 450 ms, the second batch comes again before the first, and 12 of 80 producers lost a record. After a stall of 1.5 s, one producer's first batch was still being refused 28 s later.
  Demanding sequence 0 wherever the log cannot have forgotten a producer was not tried. `FirstBatchesTest.evenIfTheSecondComesAgainBeforeTheFirst` is expected to fail.
- **Test.** `FirstBatchesTest`.

| Option | Verdict |
|---|---|
| Demand sequence 0 in an empty partition, as Kafka's own fix does | It protects only the first of several producers. |
| Demand sequence 0 of every unknown producer | It refuses one that the log has forgotten. |
| Close the connection after a refusal | It needs no notes, but each change of leader would disturb the connection's other partitions. Not built. |
| Note what arrives | Chosen. |

The script first demanded that every record is confirmed. With and without the fix, librdkafka sometimes fails records by itself with `_UNKNOWN_PARTITION` or `_DESTROY`, so the script allows those two errors.
