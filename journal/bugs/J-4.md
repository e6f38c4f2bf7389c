# J-4: a bridge went on without records that Kafka had deleted

- **Found by.** A reading of the project's fault model.
- **Symptom.** After retention or a wrong clock had deleted unread records, the job answered without them. `status` named the offsets for a day.
- **Cause.** The reader skipped to the new start.
- **Fix.** The ferry stops copying and holds its time until `accept-gap`; see [the design](../gaps-in-outside-topics.md). Kafka's deletion itself cannot be prevented in somebody else's topic.
- **Cost.** The job waits for an operator, and more may expire meanwhile. Only history from before the job's creation needs no consent, and a job from before 0.6.0 has no record of where that ended.
- **Test.** `FerryTest.itPassesWhatRetentionHasRemovedOnlyWithConsent`, `TopicHistoriesTest`, and the scripts `bridges/early-skip-silent.sh` and `skips-unnamed.sh`.
