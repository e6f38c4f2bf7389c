# rows-1: an offline savepoint dropped the changes that a table had read ahead

- **Found by** the outside test of the fixes to tables. It was in no release.
- **How it showed.** A job with delays of 40 s and 2 s was moved to another Kafka 10 s after a change of the first table. It kept the old row for good.
- **Cause.** The fix of [chest-5](chest-5.md) kept only settled changes, and not the prospects of [inflow-3](inflow-3.md).
- **Fix.** The savepoint has the prospects too. A restore makes them plain changes for a table whose topic is another, and reads the others again.
- **Cost.** Such a restore has to wait until they are nearly due, as [rows-2](rows-2.md) says.
- **Test.** `OfflineTablesTest.changesThatWereReadAheadAreKeptForATopicThatIsNotReadAgain`
