# K2-16: Older checkpoints from a restored store were not used

- **Found by** a reading of the journal, and shown in the simulator.
- **How it showed.** With the store put back, the workers' disks gone and the lane's start trimmed, bins waited for good.
- **Cause.** Only the ledger said at which offset a checkpoint stands, and it forgets all but the current, previous and pinned ones.
- **Fix.** The sweeps keep a *reserve* in each lane's folder: a file that describes the checkpoints that were current, and keeps their files from collection. A backup
  therefore explains itself. If a bin's current checkpoint is damaged, the leader records `Recalled`, and the bin may build on a reserve until it next publishes.
  For one from before an accepted loss, see [kept-2](kept-2.md).
- **Ruled out.** The logbook's pages name checkpoints too, but a leader replaces them within seconds of a restore.
- **Cost.** The store holds up to two more sets of checkpoints, which share their unchanged files. A ledger record and a file in format 4. Backups by earlier releases have no reserve.
- **Test.** `RestoredStoreTest`, which now has a janitor, as every real leader does. On a running cluster, all 2,100 answers were right after such a restore.
