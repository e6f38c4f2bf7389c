# disks-2: a segment that one broker lacked was deleted from the others

- **Found by** the outside test of the brokers' fixes.
- **How it showed.** A broker started without the `.log` file of its oldest segment, and counted as in sync. When it led, the others trimmed their copies to match: 1,073 of 1,533 records were gone.
- **Cause.** Only logs' ends were compared, and `Triage` looked only for missing folders.
- **Fix.** `Triage` sets aside a log that has an index without its segment, and marks the disk. The log is then copied anew.
  A crash amid trimming or compaction leaves the segment under another suffix, and that counts as present.
- **Cost.** The whole log is copied for one missing segment.
- **Tests.** `DamagedLogTest.aLogThatLacksASegmentIsSetAside`, and the cases of sound disks beside it.

## A segment that is lost with its indexes

- **The oldest.** `leader-epoch-checkpoint` begins where the log does. It used to lag behind a trim, which is why the first fix did not use it. `EpochSync` now has it written before any segment goes,
  so `Segments` takes a log that begins later for damaged.
- **A later one.** Each segment must begin where the one before it ends, unless the topic is compacted or shows that it was. A power cut can leave such a gap after the recovery point.
  There the log is only cut at the gap, and filled again like any short copy. In 12 real power cuts, five copies of an unsynced topic had one, and no log was set aside.
- **Tests.** `DamagedLogTest.aSegmentThatIsLostWithItsIndexesIsNoticed`, and the cases after it. With every file of the oldest segment deleted, the script lost none of 1,535 records.

## A compacted log's later segment

That loss looks like compaction, and Kafka's topics for offsets and transactions are compacted. The cleaner's note of how far it got does not help, since a follower copies gaps that its own cleaner never made.

- **Fix.** `SegmentList` has Kafka keep a synced list of such a log's segments and their sizes. `Segments` takes one that is gone or shorter for a gap.
  A list that lacks a segment is out of date, and is ignored, as is one that [the last run did not keep](segments-3.md). So a loss from before a log's first start with this release is not noticed.
- **Cost.** Two syncs whenever a compacted log gains or loses a segment. That was not timed. By reading, a crash amid compaction and a second amid its recovery can have a sound log set aside and copied anew.
- **Tests.** `DamagedLogTest.aCompactedLogsLaterSegmentThatIsLostWithItsIndexesIsNoticed` and the two after it. `RunningDamageTest` checks the list that a real broker keeps.
