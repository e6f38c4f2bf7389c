# appends-2: A clean restart forgot open transactions on a compacted topic

- **Found by** the outside test of the fix to [segments-2](segments-2.md), which had brought it to lone brokers.
- **How it showed.** Ten records of a transaction that was open during a restart, and then aborted, reached a bridging job's sink.
- **Cause.** The check of indexes asked for a rebuild. That deletes the producers' snapshots, and after a clean stop Kafka does not replay the log for them.
- **Fix.** A stop no longer counts as clean once an index is to be rebuilt. The finder's script passes.
- **Cost.** Such a start recovers all logs of the disk, as after a crash.
- **The needless rebuild.** Compaction keeps an aborted transaction's entry for one pass longer than its records, and the check took that for damage. An entry may now begin before a gap in the log,
  if it covers what is left of its transaction and begins after its producer's previous marker.
- **Tests.** `DamagedLogTest.aStopNoLongerCountsAsCleanOnceAnIndexIsToBeRebuilt` and `anEntryMayOutlastCompactedRecordsIfItCoversTheRestAndNoOthers`
