# squall-5: the way on after added partitions undid an upgrade

- **Found by** the outside test that checks clients' records under a storm of faults.
- **How it showed.** A source gained a partition 6 s after an upgrade. After `accept-loss`, a final savepoint and a restore, the job ran its old code for good.
- **Cause.** The job stops at the upgrade's time, or up to 5 s before it. A restore took the version that was in force just before its savepoint's time, and dropped all later ones.
- **Fix.** Unless it is given other code, a restore starts with the version that is due at that time. After a final savepoint it also takes over the later ones, with their times (`PendingUpgrades`).
  They are checked and stored again, since a restored job numbers its operators anew. The job's record lists them, so the cluster's ledger and each lane's first checkpoint begin with them.
- **Cost.** One more field in the record. A restore no longer cancels a pending upgrade.
- **Test.** Three cases of `JobRestoreTest`, from `anUpgradeThatIsDueAtTheSavepointsTimeHolds` on.

| Option | Why not |
|---|---|
| Have the new leader announce the versions, as after an upgrade | Its record comes behind the backlog, which would run under the old code. |
| Take pending versions from any savepoint | An operator restores a live savepoint from before an upgrade in order to be rid of that upgrade. |
| Carry a version that adds topics, too | An added stage has no first checkpoint, so the savepoint's waiting records would have no place. |

A version that adds topics therefore holds from the savepoint's time if it is due within 10 s of it, which covers every upgrade that the job had begun. `up` says by how much it is early.
A later one has to be given again, as in 0.5.0.

## An upgrade that a later one had replaced

A reading of this fix led to a bug in it, which was in no release. An upgrade never begins if a later one is due no later, but the savepoint lists both.
The restore took over the replaced one if the other had to be given again, and even started with it if it added topics and was due within 10 s.
`PendingUpgrades` now leaves those out. `JobRestoreTest.anUpgradeThatALaterOneHasReplacedStaysAway` shows it.
