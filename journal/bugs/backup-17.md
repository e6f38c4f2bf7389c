# backup-17: a restored job lost its schedule of savepoints

- **Found by** the outside test of backups, as a lead.
- **How it showed.** A job that had replaced another took no scheduled savepoints, and nothing said so.
- **Cause.** The schedule is in the cluster's ledger, and a restored job has a new one.
- **Fix.** A restore from a final or offline savepoint puts the schedule into the job's record, from the old ledger or else from the manifest. After a live savepoint it says that there is none, since the saved job may still be following its own.
- **Cost.** The former job's savepoints stay until the operator deletes them.
- **Test.** `JobRestoreTest.aRestoreTakesANumberThatNobodyHasHadAndKeepsTheSchedule`.
