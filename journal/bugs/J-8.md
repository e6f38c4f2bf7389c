# J-8: a shared table went on without changes

- **Found by.** The project's own design notes. An outside test then showed it.
- **Symptom.** After retention had deleted two unread changes, ten events got an old rate, and ten were dropped with no reject.
- **Cause.** Deleted offsets, rows that did not fit and rows that could not be decoded led only to a remark in `status`.
- **Fix.** No time is settled for a table that is known to be incomplete; see [the design](../gaps-in-outside-topics.md). From rules 6 on, a read that meets an unreadable row throws, so its input is rejected.
- **Cost.** Readers wait for `accept-gap` unless the topic is compacted and never expires. One bad row rejects all inputs that read a view of the whole table.
- **Test.** `TableFeedTest.deletedChangesNeedConsentUnlessTheTopicKeepsEveryKey`, `readersWaitWhileARowDoesNotFit`, and `SharedTableTest.aRowThatCannotBeReadRejectsTheInputsThatNeedIt`.
