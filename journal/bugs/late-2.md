# late-2: one bad bit on a leader makes it acknowledge records that no follower has

- **Found by** the fault script `brokers/bad-batch`, which failed in three of four runs on a busy machine.
- **How it showed.** A bit raised the offset of a batch on the leader's disk from 0 to 4,096. The job then appended offsets 307 to 315, and the leader acknowledged them. Both followers still ended at 307.
  One of them became the leader 2.5 s later, and the nine records were gone from all three disks. The job reported the loss and stopped those bins. These were the job's own records, but a producer's would fare the same.
- **Cause.** Kafka answers a fetch from the first batch that ends at or after the asked offset, which was the bad one. It then notes that batch's offset as the follower's place, and not the offset that the follower asked for.
  So both followers seemed to be at 4,096, and every append counted as replicated. The followers refused the batch and stopped fetching, but stay in sync for 3 s.
- **When it can happen.** The bad batch must lie between the log's end and the index entry before that, and the patrol must not have reached it yet.
- **Fix.** `FollowerPlaces` has `LogSegment.read` give the lesser of the batch's offset and the asked one, so no follower counts as further than it asked. It replaces one instruction. By its source, a stock Kafka has the same fault.
- **Without a patch.** We found no way. If the leader keeps its place, the patrol stops it and sets the only copy of those records aside.
- **Tests.** `FollowerPlacesTest`, and `bad-batch`, which passed in its one run since.

## A fetch that is cut off

- **Found by** an outside test of that fix.
- **How it showed.** A bit raised the last batch's offset from 6 to 7, and the next batch was too large for the same fetch. The followers saw no overlap, and logged the old record again as 7. The leader confirmed the real 7, which was lost with its disk.
- **Fix.** `CutFetches` has a follower compare its last whole batch with the offset of the one that is cut off. A batch that is itself too large for a fetch is sent with the 8 bytes of that offset.
- **Not chosen.** A follower could refuse every gap in a log that is not compacted. It could then never copy a topic that once was.
- **What it leaves,** by reading. The fetch can still end within 8 bytes behind the bad batch, or that batch can be the leader's last and new to the follower.
- **Tests.** `CutFetchesTest`, and the scene `next-large` of `bad-offset`, which passed in its one run since.
