# steward-1: a pending upgrade took back the code of a changed savepoint

- **Found by** the outside test of upgrades and restores. It was in no release.
- **How it showed.** A change of one parameter was pending at a final savepoint, which `savepoint write --from` then rewrote with another jar. From the upgrade's time on, the restored job answered with the former jar.
- **Cause.** A pending version names all of its code and parameters. The restore took it over unless the restore itself was given others, and overlooked that the savepoint had been.
- **Fix.** `PendingUpgrades` takes over none if the rewriting has changed the code or a parameter, and the restore says to give the upgrade again. It decides that when it reads, so copies that 0.5.0 wrote are covered too.
- **Cost.** That upgrade has to be given again.
- **Test.** `JobRestoreTest.aPendingUpgradeDoesNotTakeBackWhatAChangedSavepointHasPutIn`.
