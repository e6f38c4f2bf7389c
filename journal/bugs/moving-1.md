# moving-1: a refused source left topics that blocked the next restore

- **Found by** a run of the manual's move to another Kafka.
- **How it showed.** Producers that switch before the restore need the source on the new Kafka, and the manual did not say how to create it. A restore that refused that topic had already created the others, so a second try with other lanes failed on those.
- **Cause.** The topics were checked only after all had been created.
- **Fix.** Existing topics are checked first. The manual has the command that creates a source.
- **Cost.** One more listing of the topics when a job is created.
- **Test.** `JobRestoreTest.aRefusalOfAnExistingSourceLeavesNoTopicBehind`.
