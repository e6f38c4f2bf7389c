# lag-1: a raised compaction lag was taken to have always held

- **Found by** the outside test of upgrades, by reading. It was not provoked on a real cluster.
- **How it would show.** The upgrade from 0.5.0 raises a compacted sink's lag from 24 to 30 hours. For six hours, `accept-loss` then took output of such an age for whole. It could give a key a tombstone in place of its former value, without asking for `--give-up`. An operator's raise had the same effect.
- **Cause.** `CompactionHold` went by the present lag alone.
- **Fix.** It stores the last lag that it has seen. When that has grown, it also stores how far Kafka may have compacted until then.
- **Cost.** Each check of the topics reads one small file for each compacted sink. A lag that was raised while the job was down counts as raised at its start, so `accept-loss` may ask for consent needlessly.
- **Limit.** A shorter lag that no leader has seen leaves no trace.
- **Test.** `CompactionHoldTest.whatKafkaHasCompactedBeforeARaiseStaysCompacted`
