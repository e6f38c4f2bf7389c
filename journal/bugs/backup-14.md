# backup-14: an offline savepoint had no landmarks

- **Found by** the outside test of backups.
- **How it showed.** After a loss in a bridged topic, a restore passed over 100 new records.
- **Cause.** As in [backup-13](backup-13.md). The command did not read the logbook either.
- **Fix.** It runs the leader's `LandmarkSurvey`, which also looks for all landmarks of the logbook. It refuses while a loss is open, and if the job has passed a record in a partition that a source has gained.
- **Cost.** A loss has to be accepted before an offline savepoint.
- **Test.** `OfflineSavepointTest.aLossAfterItIsRefusedByTheRestore` and `aLossBeforeItIsRefusedAtOnce`, and `JobRestoreTest.anOfflineSavepointHasTablesAndLandmarks`.
