# K2-23: Heaps filled and bins did not resume with 1,000 workers

**Open,** since that size has not been run again.

- **Found by** the run with [1,000 workers](../scaling.md#1000-workers).
- **How it shows.** Three workers ran out of heap, and a killed one's bins had not resumed after two minutes.
- **Cause.** Inferred: uploads held whole packs, and a read could wait for a copy without limit. Both have been bounded since.
- **Run again, smaller.** `experiments/many-workers/run.sh DIR 80 8000 --lanes 20` ran 88 workers of 400 MiB at a76f2a3f, on 32 cores with a load average of 60 to 200.
  It went through a move, a pause and five kills. No heap filled, every score came, and only the five paused or killed workers were evicted. All outputs of 2,038,679 inputs equalled the reference.
- **Test.** None that is expected to fail. The simulator has no heap limit, and no cause is known to remain.

**With 0.7.0,** [1,000 workers](../release-0.7.0.md#1000-workers) gave right output, and no heap filled. Their alerts waited seconds for the leader, which is leader-1.
