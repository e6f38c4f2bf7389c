# whole-1: a clock that is a few seconds ahead delays a shared table's changes

This bug is open. It has been seen only in the simulator, whose clients know one broker's clock at a time.

**Found by** the simulated run that has everything.

**How it showed.** Some of the job's own partitions were stamped 4,074 ms ahead, and the table's topic had the right time. At 3.1 s, the sequencer settled the tables up to 9 s.
A change then reached Kafka at 3.9 s. With a delay of 2 s it was due at 6 s, but the events from 6 s to 9 s did not see it. All keys and replays agree, so only a reference that goes by the topic notices.

**Cause.** `AgreedClock` takes the log's time while that is within 5 s of the others. `PartitionFeed.nextStampMs` concludes from that time that no record with a stamp over a second older is still to come.
The stamps come from another clock. A bridge with own timestamps may have the same flaw, which was not examined.

**Fix.** None was tried. The bound could go by the clock of the partition's own leader, or by the earliest clock that is not outvoted.

**Test.** `WholeRunTest.aTablesChangeKeepsItsTimeWhileABrokerIsSlightlyAhead` is expected to fail.
