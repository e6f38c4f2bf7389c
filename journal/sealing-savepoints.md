# Sealing savepoints

The leader and `savepoint offline` each wrote their own manifest, and the second had forgotten the tables and the landmarks. The first took its landmarks when it wrote the file, which can be long after the cut.
Both now use `LandmarkSurvey` and `SavepointSeal`.

| Where landmarks come from | Verdict |
|---|---|
| From Kafka, when the manifest is written. | This was 0.5.0. They can be of records that have replaced lost ones (leads-4). |
| From each cursor, at the cut. | They cover neither bridged topics nor sinks. They also lie beyond the cut, so a loss of later input would refuse a sound savepoint. |
| From Kafka once all bins are exported, and then proved by the cursors' and the logbook's. | Chosen. If the older landmarks are still there afterwards, no loss that the job could see has come between. |

The result goes into the cluster's ledger with the step to `SEALING`. Keeping it in memory would let a new leader take other landmarks for a job that has already stopped.
A flaw before that step fails the savepoint, and the job goes on. After it, a loss fails only a live savepoint. A final one may be the only copy of the state, and its landmarks make a restore on that Kafka refuse.

The logbook's landmarks are some seconds old, so [the writers' last output and the bridges' last copies](bugs/J-11.md) are checked too.
