# topics-9: a table kept a row whose tombstone compaction had removed

- **Found by.** The outside test of topics and connectors.
- **Symptom.** After a stop of more than `delete.retention.ms`, events found a deleted row, and nothing reported that.
- **Cause.** Readers passed over compacted offsets.
- **Fix.** `OutsideReader` stops at such offsets if the unread records may be that old. `TableSweep` then drops a shared table's rows that the topic no longer has. A keyed table, and a shared one whose topic also expires, wait for consent. See [the design](../gaps-in-outside-topics.md).
- **Cost.** The topic is read twice more, while readers wait. The time of such a deletion is lost with its record, so events during the stop may miss the row too early.
- **Test.** `TableFeedTest.aRowWhoseTombstoneIsGoneIsDroppedAndOtherChangesKeepTheirTimes`, `inATopicThatExpiresTooThatNeedsConsent`, and `KeyedTablesTest.eventsWaitIfCompactionMayHaveRemovedAnUnreadTombstone`.
