# J-2: a hole in the middle of a sink is not reported

- **Found by** a review of the manual and the journal.
- **How it showed.** All replicas lose a stretch of a sink and keep its end. That output stays missing, with a clean `status`.
- **Cause.** The stretch holds no landmark, and no worker reads across it.
- **Fix.** The leader's `SinkPatrol` reads a stretch of 2,048 offsets twice a second, and begins a partition again at most once a minute. Its stretches halve what is unread, so it meets a large hole early. The hole is then a loss like any other.
- **Options not built.** Reading in order would take weeks to reach a lost segment of a busy sink. A bisection needs the count of records between two offsets, which Kafka does not give. More landmarks would see only the holes that contain one.
- **Cost.** The brokers serve those reads for as long as the job runs. A small hole in a large sink may be found only when it is too old to be filled, or expire first.
- **Later fixes.** See [salvage-1](salvage-1.md), [salvage-2](salvage-2.md) and [salvage-3](salvage-3.md).
- **A failed attempt for compacted sinks.** A fetch shows a hole just as it shows compaction, and going by the lag would halt a sound job whenever a clock or a changed setting had let Kafka compact early.
  Commit de271f27 took two surviving records with one key for proof that Kafka had compacted nothing behind them. That is false for a replica which has been away ([undo-1](undo-1.md)), so it was undone.
- **Fix for compacted sinks.** `CompactedHoles` demands both signs: such a pair lies before the hole, and is younger than half the lag. The patrol reads from the oldest restore point on, and reads the first of the pair again before it reports the hole.
  A sound job could halt only if Kafka had compacted at half the lag, by a wrong clock or an unseen setting, while a replica was away ([brink-2](brink-2.md)). After the acceptance, a takeover's scan passes what is missing among the doubted offsets, which it would otherwise take for expired output.
  On a real cluster a deleted segment was reported and filled. Both scripts of undo-1 stayed clean, and so did a sink that Kafka compacted under load, through kills, a lowered lag and a resize.
- **Still open,** for a hole that has no such pair before it. Where Kafka may have compacted, no program can tell. Take one run that sent `a, b, b` and one that sent `a, c, b`. If Kafka compacts the first and loses the middle of the second, both sinks are equal, and so is the state of a job that keeps none.
  Once the input is trimmed, only a second copy of every key that was ever sent could tell them apart. That would be the sink again. A checksum of the last values would not do, since each update needs the key's former value.
- **Tests.** The tests of holes in `SinkLossTest` and `CompactedHoleTest`, and `going-back/run` with `sink-hole`. `aHoleThatCompactionCouldHaveLeftIsReported` is expected to fail.
