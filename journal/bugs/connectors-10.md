# connectors-10

**Found by** the outside test of the connectors. `status` named the removed offsets of one partition in three, and none for a job that had not yet saved its progress (connectors-11).

**Cause.** `Progress` had room for one range, and a job without saved offsets was taken not to have begun.

**Fix.** Progress keeps every range for a day (`Missed`), and all that goes after the job's creation is named.

**Cost.** A new optional field in a lane's summary. A range may include records that had been copied since progress was last saved, and over eight in a partition are joined.

**Test.** `BridgeLaneTest.aYoungJobNamesTheRemovedOffsetsOfEveryPartition`.
