# segments-3: a list of segments outlived a run that did not keep it

- **Found by** the outside test of the fixes for logs-2 and disks-2.
- **How it showed.** Brokers went back to 0.3.0, which compacted a log, and were upgraded again. All three set the sound log aside, and waited.
- **Cause.** `tidewater-segments` counted as out of date only if it lacked a segment. Compaction only shrinks and removes segments.
- **Fix.** The list counts only beside `tidewater-segments.deleted`. Every Kafka deletes a file with that suffix when it opens the log, and `SegmentList` puts it back once the list is current.
- **Cost.** Two more syncs for each compacted log at a start. After a crash while Kafka opens a log, the next start does without its list.
- **Tests.** `DamagedLogTest.aListProvesNothingAfterAnotherKafkaHasCompactedTheLog`. `RunningDamageTest` checks that a real Kafka deletes the file, and that it comes back.
