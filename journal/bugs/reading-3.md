# reading-3: a new job cannot go back to its own start

- **Found by** the same runs as [reading-2](reading-2.md). It is open, and was not tried on a real cluster.
- **How it shows.** Kafka goes back to the job's creation, and `accept-loss` says that no restore point is left, although no input has been trimmed. That happened in 13 of 32 seeds. It offers `--keep-state`.
- **Cause.** By reading, `RestorePoints.candidatesAfter` offers a new job's start only after a divergence or added partitions. [leads-13](leads-13.md) mended this for restored jobs alone.
- **Test.** `WholeRunTest.aNewJobGoesBackToItsStart` is expected to fail.
