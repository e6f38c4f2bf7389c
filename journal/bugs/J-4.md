# J-4: a bridge went on without records that Kafka had deleted

- **Found by.** A reading of the project's fault model.
- **Symptom.** After retention or a wrong clock had deleted unread records, the job answered without them. `status` named the offsets for a day.
- **Cause.** The reader skipped to the new start.
- **Fix.** The ferry stops copying and holds its time until `accept-gap`; see [the design](../gaps-in-outside-topics.md). Kafka's deletion itself cannot be prevented in somebody else's topic.
- **Cost.** The job waits for an operator, and more may expire meanwhile. Only history from before the job's creation needs no consent, and a job from before 0.6.0 has no record of where that ended.
- **Test.** `FerryTest.itPassesWhatRetentionHasRemovedOnlyWithConsent`, `TopicHistoriesTest`, and the scripts `bridges/early-skip-silent.sh` and `skips-unnamed.sh`.

## A deletion that compaction removed

A plain bridge passed over all compaction, so a job that keeps state by key never heard of a deletion that was older than `delete.retention.ms`. A bridge whose job reads deletions now waits there by the rule of keyed tables.
One without a `tombstone` function would only have rejected the record, and goes on. The cost is one question about the topic's ends every 10 s, and an `accept-gap` after so long a stop.
The test is `KeyedTablesTest.aPlainBridgeThatReadsDeletionsWaitsIfOneMayHaveBeenCompacted`.
