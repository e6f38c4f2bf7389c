# operator-6

**Found by** the outside test of the operator's tools. `verify` passed a job whose source had been given a partition, and one whose topics had been made again.

**Cause.** It never compared the topics with the job's record.

**Fix.** `LossCheck` does, before and after the comparison. It costs one request for each topic.

**Test.** The end of `OwnJobTest`.
