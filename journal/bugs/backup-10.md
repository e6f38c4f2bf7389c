# backup-10: a trial copy deleted the original's backups

- **Found by** the outside test of backups.
- **How it showed.** A copy of a cluster, with a copy of its store, ran for two turns of the schedule and deleted both of the original's savepoints.
- **Cause.** The copy has the job's id and the ledger's list of savepoints, and nothing else said who had taken one.
- **Fix.** A savepoint's claim holds the leader's `store-route`. `OwnSavepoints` deletes one only if that is its own route, and if no later savepoint with that claim is unknown to it, which would be a twin's on another machine.
- **Cost.** After a move of the cluster, or a change between leaders with different routes, up to `--keep` old savepoints are left, and logged.
- **Test.** `OwnSavepointsTest`

Suspending the schedule when the route changes was rejected, since a moved cluster would silently have no backups. A token that the last user renews was rejected too, since a copy that runs while the original is down would hold it.

A copy on another machine, with the same paths and the original down, cannot be told from a restart. That is the rest of [tools-2](tools-2.md).
