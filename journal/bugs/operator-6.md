# operator-6

**Found by** the outside test of the operator's tools. `verify` passed a job whose source had been given a partition, and one whose topics had been made again.

**Cause.** It never compared the topics with the job's record.

**Fix.** `LossCheck` does, before and after the comparison. It costs one request for each topic.

**Test.** The end of `OwnJobTest`.

**It came back in part.** Once sources were allowed to grow, `verify` failed only after the leader had entered the added partitions in the logbook, which takes up to five seconds. That made the test fail once in about seven runs. `LossCheck` now counts a source's partitions itself.
