# disks-2: a segment that one broker lacked was deleted from the others

- **Found by** the outside test of the brokers' fixes.
- **How it showed.** A broker started without the `.log` file of its oldest segment, and counted as in sync. When it led, the others trimmed their copies to match: 1,073 of 1,533 records were gone.
- **Cause.** Only logs' ends were compared, and `Triage` looked only for missing folders.
- **Fix.** `Triage` sets aside a log that has an index without its segment, and marks the disk. The log is then copied anew.
  A crash amid trimming or compaction leaves the segment under another suffix, and that counts as present.
- **Rejected.** Comparing the first segment with `log-start-offset-checkpoint` or the leader epochs, which lag behind a trim. And looking for gaps in offsets, which compacted topics have. Each would condemn sound disks.
- **Cost.** The whole log is copied for one missing segment.
- **Tests.** `DamagedLogTest.aLogThatLacksASegmentIsSetAside`, and the cases of sound disks beside it.

## Still open

An older segment that is lost together with both of its indexes looks like a trimmed one, and its records are lost as before when that broker leads.
A fix needs a record of the log's start that is synced before each trim, or a comparison with the other copies.
`DamagedLogTest.aSegmentThatIsLostWithItsIndexesIsNoticed` is expected to fail.
