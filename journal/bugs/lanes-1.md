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
