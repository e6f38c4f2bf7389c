# Seed 6002936: a second job from a live savepoint sent nothing

- **Found by** 7,000 new seeds of the simulator. Seeds 6003936 and 6005936 failed in the same way.
- **How it showed.** `SuccessorsAnswerAsOne` reported that the second job's sinks lacked all output of a key. That looked like output lost in a restore.
- **Cause.** The scene was wrong, and the engine was right. All three seeds are chains that end with a live savepoint, from which a second job starts and bridges the first one's source. In a chain the first job still has its janitor, which trims input as soon as no checkpoint needs it, as if `input-retention` were zero. In other runs the first job has no janitor by then. Within ten seconds of the savepoint's time, the input after it was gone.
- **What the engine did.** In each seed the second job's bridge recorded a gap of the kind `DELETED` from the savepoint's offset on, and waited for the operator. The first job's output was whole. [The manual](../../docs/savepoints.md) says that Kafka keeps the input after a savepoint only for `input-retention`, which is a day by default.
- **Fix.** From the moment when the live savepoint is asked for, the janitor leaves the sources that the second job will read. It goes on trimming all else of both jobs. The check and its time limit are unchanged.
- **Not chosen.** Accepting a job that waits at a gap would have left its output unchecked in those runs.
- **Cost.** None in the product. In these runs the first job's sources are not trimmed during the last savepoint or after it.
- **Test.** The three seeds pass with the fix and fail without it, on the commit where they were found. `RestoringTest` now runs 6003936.
