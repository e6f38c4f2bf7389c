# undo-1: a healthy job halted when a replica that had been away led its compacted sink

- **Found by** the outside test of the fixes to restores and sinks. It was in no release.
- **How it showed.** A broker was down while the others compacted a sink. Once it led that partition, `status` reported lost records, and the job stopped.
- **Cause.** An attempt at [J-2](J-2.md) assumed that a log is compacted from its start. Such a replica keeps its own uncompacted start, and copies the compacted rest.
- **Fix.** That attempt was undone, since halting a sound job after an ordinary fault is worse than missing a hole. The present search also demands that the records before a hole are too young to be compacted, which such a replica's are not.
- **Test.** `CompactedHoleTest.norIsWhatAReplicaLacksThatWasAwayForLongerThanTheLag`, which fails without that demand. The finder's scripts were run again.
