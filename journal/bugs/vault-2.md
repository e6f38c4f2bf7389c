# vault-2: a transactional librdkafka producer could not write after a refused batch

- **Found by** the outside test of the fixes to backups and brokers. 0.5.0 has it too.
- **How it showed.** Tidewater's broker refused a record for good, and the producer aborted. Its next transaction got "not the leader" until it timed out.
- **Cause.** The producer goes on with a gap in its sequence, and takes a new epoch only when it is told of the gap. `SequenceGaps` never told it.
- **Fix.** A transactional producer is told of the gap when it sends the same batch again with no earlier one before it. `FirstBatches` already notes each producer's earliest batch that is not logged,
  and a transaction's marker now ends that note. [K2-7](K2-7.md) stays fixed, since only a producer without transactions renumbers a batch. No further place in Kafka is changed: the existing hook gets three more arguments.
- **Not chosen.** Telling it at once would abort transactions at an ordinary change of leader. Telling it only where this broker refused the batch would fail after a change of leader.
- **Cost.** A transactional producer that sends a batch twice to a deposed leader gets the error that any Kafka would give it. It used to wait.
- **What any Kafka does.** The transaction that meets the gap fails. librdkafka 2.0.2 often reports that only after `message.timeout.ms`: in four of four tries on a stock 4.4.0, and in two of six here.
  So the script judges the commit's error, and not its time.
- **Tests.** `SequenceGapsTest`, and `refused-batch` in `testing/fault-scripts/brokers`.

## Java's producer

- **Found by** a review of the fix for [lanes-1](lanes-1.md), and then shown by the same script.
- **How it showed.** A new producer's first batch was refused for good, and the batches in flight behind it sometimes timed out.
- **Cause.** `FirstBatches` had them sent again. The producer took a new epoch, numbered them from 0, and first sent a new batch with the number after theirs.
  The new epoch replaced the note, so the log took that batch, and the earlier ones were out of sequence for good.
- **Fix.** When a batch with a new epoch finds a note, the note moves to sequence 0 of that epoch.
- **Test.** `FirstBatchesTest`. In the script, 60 producers then had no time-out.

## An idempotent librdkafka producer

- **Found by** the outside check of that fix. 0.5.0 has it too: two of twelve producers stalled there.
- **How it showed.** Two batches in flight were refused for good. The producer took a new epoch, kept a gap in its numbers, and got "not the leader" without end.
- **Cause.** Only a transactional producer was ever told of a gap.
- **Fix.** Any producer is told once three things hold. It has sent the batch again with no earlier one before it, so all earlier ones have ended. The batch lies ahead of the log's last.
  And the broker has since applied all the metadata that most controllers had on their disks (`Freshness`), and still leads. So no successor can have had the missing batch, and no log has this one.
  Unlike a lease, that proof comes after the repeat, so a pause cannot outdate it. The existing hook gets other arguments, and no further place in Kafka is changed.
- **Not chosen.** Remembering which batch this broker refused does not help, since the gap is under a new epoch. Asking every replica for its end would stall while one is down.
- **Cost.** A producer waits a few retries for the answer, and after a real loss it now gets the error that any Kafka gives. The broker reads its progress from Kafka's JMX metrics, so it stalls as before if those are turned off.
- **Tests.** `SequenceGapsTest`, `PlainTopicTest`, and `refused-twice` in `testing/fault-scripts/brokers`, which also runs with one broker down.
