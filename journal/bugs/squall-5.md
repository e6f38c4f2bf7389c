# squall-5: the way on after added partitions undid an upgrade

- **Found by** the outside test that checks clients' records under a storm of faults.
- **How it showed.** A source gained a partition 6 s after an upgrade. After `accept-loss`, a final savepoint and a restore, the job ran its old code for good.
- **Cause.** A savepoint needs all lanes in one version, so the job stops at the upgrade's very time. A restore took the version that was in force just before its savepoint's time.
- **Fix.** Unless it is given other code, a restore takes the version that is due at that time.
- **Cost.** None.
- **Test.** `JobRestoreTest.anUpgradeThatIsDueAtTheSavepointsTimeHolds`.

If the partitions are found within 5 s of the upgrade's time, the job stops before that time. The restore then says that the upgrade has to be given again, as for any that has yet to begin.
Carrying such a version into the restored job, with its time, has not been tried.
