# reading-3: a new job could not go back to its own start

- **Found by** the same runs as [reading-2](reading-2.md).
- **How it showed.** Kafka went back to the job's creation, and `accept-loss` said that no restore point was left, although no input had been trimmed. That happened in 13 of 32 seeds.
- **Cause.** A new job's start was offered only after a divergence or added partitions. [leads-13](leads-13.md) mended this for restored jobs alone.
- **Fix.** `JobStart.ofNew` offers it after any loss, since an empty state holds no lost input. The start has no landmarks, so the command still refuses where it would have to guess:
  - The oldest point has checkpoints of all bins. Input may then have been trimmed, which an emptied partition no longer shows, and going back would erase its effects.
  - A partition may have gone back behind a start offset, or ends before the rows that a keyed table loads first.
  - A bridged topic has expired records. A first version lacked this check, which `AcceptedLossTest` showed.
- **Cost.** A few more questions to Kafka in a young job's acceptance.
- **Test.** `LossSinceStartTest` and `WholeRunTest.aNewJobGoesBackToItsStart`. All 32 seeds now pass, and seeds draw such losses again. On a real cluster, a new job whose source was put back went back to its start.
