# disks-1: one bad bit in one copy erased a log on all three brokers

- **Found by** the outside test of the brokers' fixes.
- **How it showed.** All brokers were down after a crash, and one bit before a log's recovery point was wrong. Kafka elected that copy, and 2,368 of 6,412 acknowledged records were gone.
- **Cause.** A broker checked its log from the index entry before the recovery point, and reported its full length. Kafka then checked that whole segment, and cut it at the bad batch.
- **Fix.** `LogFiles.end` checks all that Kafka will. The copy is then seen to be short, and is filled from the longest before Kafka runs.
  The metadata log's end is asked for too often for that, so `Triage` checks it once, and sets it aside if a batch before its tail is bad.
- **Not done.** The disk is not marked as damaged for a bad batch in a topic, just as it is not for one after the recovery point. So it does not count towards the wait for two bad disks.
  Segments before the recovery point's are checked since [late-1](late-1.md).
- **Cost.** Comparing a log reads its last segment whole, after a clean stop too. Each start reads the whole metadata log.
- **Tests.** `DamagedLogTest.aLogEndsWhereKafkaWillCutIt` and `aBadBitInTheMetadataLogIsDamage`.

What is left of damage under a running broker is in [late-1](late-1.md#still-open).
