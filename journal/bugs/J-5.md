# J-5: a compacted sink's key was deleted in place of being restored

- **Found by** a review of the manual, and then shown from outside.
- **How it showed.** A loss stayed open for longer than the compaction lag. After its acceptance, 20 of 20 keys ended with a tombstone.
- **Cause.** Kafka had removed each key's former value, since abandoned output had replaced it.
- **Fix.** `CompactionHold` makes the lag endless from the sighting of a loss until every bin has restored its keys. [B-6](B-6.md) covers the time in which no leader runs.
- **Cost.** A compacted sink grows while a loss is open.
- **Test.** `CompactionHoldTest`, `WholeRecordsTest.formerValuesAreNeededUntilTheyAreBackAndAreGivenUpOnlyByName` and the script `going-back/compacted`.
