# topics-10: a shared table took another job's copies for changes

- **Found by.** The outside test of topics and connectors.
- **Symptom.** 17 of 20 rows went back to older values when the job whose source the topic was caught up.
- **Cause.** `TableRecords` did not ask `Leftovers`, as the bridge does.
- **Fix.** It leaves control records and forwards out. At a copy that may be a bridge's, readers wait.
- **Cost.** None.
- **Test.** `TableFeedTest.anotherJobsCopyOfAMisplacedRecordIsNoChange`.
