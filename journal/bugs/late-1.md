# late-1: one bad bit in a leader epoch erased records on all three brokers

- **Found by** the outside check of clients' records, on the fixes of 0.4.0.
- **How it showed.** Broker 0 was killed, input went on, and then brokers 1 and 2 were killed. One bit was changed in the leader epoch of broker 0's last batch, and all were started.
  In two runs of two, 1,457 of 9,405 and 1,485 of 9,479 acknowledged records were gone from every disk.
- **Cause.** A batch's CRC covers neither its epoch nor its base offset, and only the CRC was checked. The copy with the higher epoch won, and the two good ones were cut.
- **Fix.** `Headers` checks both fields of every batch that a broker reads from its disk, in the metadata log too. The epoch must be the one in `leader-epoch-checkpoint`, and the offset must fit between its neighbours.
  At a start, all of every log is read, and one that fails is set aside and copied anew. A running broker refuses to report or hand out such a batch, so the others wait.
  An epoch that has no batch must be in the broker's own metadata.
- **Also changed.** `EpochSync` has Kafka write that file at once when it cuts or trims a log, so that a crash cannot leave it behind.
- **Not covered.** A fourth or later broker does not sync its metadata, so its epochs without batches are not checked.
- **Cost.** A start takes as long as reading the whole disk, and `up` waits for that. Each trim syncs one small file under the log's lock. Neither was timed.
  A bad batch marks the disk, so two such disks wait for `go-on-without`. A follower that is killed while it copies a compacted log may copy it again.
- **Tests.** `DamagedLogTest.everyBitThatTheChecksumLeavesOutIsChecked`, the three cases after it, and `AppendSyncTest`. The script lost none of 9,358 records, and none with the bit in the metadata log.
  In 19 rounds of kills and stops under compaction, retention and trims, no sound log was set aside.

## Damage while a broker runs, and within a gap

- **Fix.** `Patrol` reads every topic's log over and over, and ends the process at a bad batch. `OffsetSums` notes a sum of each segment's offsets, by which the next reading finds one that has changed within a gap.
  A job's reader also refuses two batches that overlap, so it takes no record under a raised offset if the next batch comes in the same fetch. [The design](../running-damage.md) has the options and the cost.
- **Tests.** `SubtleDamageTest`, `FetchedRecordsTest.neitherOfTwoBatchesThatOverlapIsTaken`, and `bad-batch` in `testing/fault-scripts/brokers`.

## A lane that meets the batch first

- **How it showed.** `bad-batch` started the job before the patrol had come. The lane stopped, and after its worker's restart the job reported a loss, although two brokers had the records.
- **Cause.** A reader asked only the leader, and gave up after three damaged answers. It also compared its landmark with a batch whose offset it had not checked.
- **Fix.** After an answer that shows damage, the reader turns to the in-sync followers (`StandIn`), and returns once one has brought records. Each broker must first show the reader's last batch, and nothing that a follower lacks is a loss.
  The signs of damage are a bad checksum, two batches that overlap, and a batch that follows a gap and ends beyond the high watermark. They count for landmarks too.
- **Cost.** One more pass over the headers of each fetch. A follower that does not answer costs 2 s. A reader stops after three damaged answers for each replica.
- **Tests.** `StandInTest`, and `bad-batch`, whose job now always starts early and is never restarted.

## Still open

- **Kafka serves the batch to other consumers** until the patrol reaches it (`OpenBrokerBugsTest`). Kafka sends a file's bytes straight to the socket, so only a patch of its read path can prevent that. We decided against [further patches](../running-damage.md), so this is no true limit.
- **A lowered offset or a changed epoch can pass for a loss,** as can a raised offset at the end of a fetch, or [in rare cases a bad length](brunt-3.md). The leader's answer is then one that a real loss gives too. `StandInTest` pins the first two.
  We built a second opinion: at any hole, a reader of committed records tried the followers before it believed the leader. The lane then got the batch with the lowered offset.
  But `aHoleOnTheLeaderAloneIsALoss` failed, since the patrol of the sinks no longer saw a hole that their consumers do see. It was undone.
  Giving it to lanes alone was not built. An accepted hole would be filled or not, by which followers answer, and two replays would differ.
- **In a compacted log,** an offset that changes within a gap before the segment's first reading passes. So does a gap that Kafka cuts by a bad offset before the patrol has come.
- **A lane stays stopped** until its worker restarts if every replica has the damage, as a lone broker does.
