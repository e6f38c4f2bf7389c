# undo-2: undoing a restore shortened a compacted sink's lag

- **Found by** the outside test of the fixes to restores and sinks. It was in no release.
- **How it showed.** An operator's `min.compaction.lag.ms` of seven days was 30 hours after `up --undo` and `accept-loss`.
- **Cause.** The restored job had made the lag endless for the loss, and only its own store knew the former one.
- **Fix.** The undoing copies that note to the former job's store.
- **Test.** `CompactionHoldTest.aJobThatComesBackEndsTheHoldOfItsSuccessor` covers the copy. Only the finder's script covers the whole command.
