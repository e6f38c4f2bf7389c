# backup-8: a table that is loaded first came after the first events

- **Found by** the outside test of backups.
- **How it showed.** In a restored job, all 20 events from before the savepoint's time found no row.
- **Cause.** Such events count a millisecond before that time, and the rows got the time itself.
- **Fix.** The lanes of a table that is loaded, and all later stages, begin two milliseconds earlier than the other inputs (`Beginning`). The job's record says so, and jobs that were restored earlier replay as they did.
- **Not chosen.** Within one millisecond the order is that of the stages' declarations, so the events' own time is not early enough.
- **Cost.** None.
- **Test.** `AnotherKafkaTest.aTableThatIsLoadedFirstPrecedesEventsFromBeforeTheSavepoint`.
