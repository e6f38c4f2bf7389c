# K2-20: A cold start under load is slow to catch up

- **Found by** a run at [full density](../full-density.md).
- **How it shows.** Eight workers with empty disks were 80 s behind after 80 s, and copied half as fast as with no load.
- **Cause.** Each cell that the backlog needs is a request of its own, and those go ahead of the copy that would answer them all.
- **Fix.** If a read has waited a second for its turn at the store, and the reads that wait would cost more than the rest of the writer's urgent copies, the bin's reads wait for its copy. A read counts as 128 KiB on S3, and 8 KiB in a directory. Those figures are estimates, and were not tuned.
- **Rejected.** Always waiting for the copy would hold every large takeover up for minutes. Counting the reads so far, and not those that wait, would in the end stop a takeover that keeps up.
- **On a real cluster.** Three workers with 600 MiB of state and empty disks started under load, on a throttled S3 store. With 4,000 vehicles they made 3,306 reads with the fix, and 3,575 without it. With 60,000 they made 869 and 2,494, and had caught up after about 13 s and 33 s. A pair with 600,000 was measured too early to count. All runs were verified. These are single runs on a busy machine, from different checkpoints, so they do not prove the gain.
- **Limits.** Output still waits for as long as the store needs for the copy. The run at full density was not repeated.
- **Tests.** `SlowStoreTest.aColdStartUnderLoadAsksLittleMoreOfTheStoreThanOneWhoseInputIsHeldBack`, which took 932 requests before the fix against 485, and `aFewCellsStillGoAheadOfALongCopy`.
