# backup-12: no offline savepoint for a job with a shared table

- **Found by** the outside test of backups. The outside check of the promises found it too, as witness-3.
- **How it showed.** `savepoint offline` stood still for two minutes and failed, if an event since the last checkpoint had read a shared table.
- **Cause.** A writer reads no table until a leader has told it the job's set-backs, and the replay has no leader.
- **Fix.** `LoneWorker` takes them from the logbook. An input that needs tables which no leader has settled counts as unanswered, so the command refuses at once.
- **Cost.** None.
- **Test.** `OfflineSavepointTest.eventsThatHaveReadASharedTableAreReplayed` and `anEventForWhichNoTableIsSettledIsUnanswered`.
