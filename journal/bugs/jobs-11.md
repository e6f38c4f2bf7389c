# jobs-11: a call that read more than the cache holds started over for ever

- **Found by** the outside test of users' jobs.
- **How it showed.** One event read 240 MB of a key's state on workers of 512m. Its lane stood still, and `status` named no problem.
- **Cause.** A call is abandoned at each cold cell and starts again. Fetching its later cells evicted the earlier ones.
- **Fix.** A call that has made 1,024 reads, or found 4 MiB, reads its further cold cells from the disk at once, and does not keep them
  (`BinState.getNow`). It is then one call, which ends or is stopped. Rehearsals never wait. The script's event is now answered. Adding up the time of
  all attempts was ruled out: they take quadratic time, so good inputs would be rejected.
  It reads an index that is not in memory from the disk too. Without that, a test's reads stayed cold on a worker whose indexes do not fit.
- **Cost.** The thread's other keys wait for those reads, one at a time. Their processor time counts as the call's.
- **Test.** `LargeInputsTest.anInputThatReadsMoreThanMemoryHoldsEnds` and `WaitingReadTest`

## On a full disk

A call still starts again at each cell that is only in the store. That ends once the files are copied, so it lasted for ever on a disk with no room for them.

- **Fix.** Such a bin is now a problem in `status` (`BinState.needsRoom`), so the leader moves it after 10 s, as it does any stuck bin.
- **Ruled out, by reasoning.** Waiting for the store would hold all of the thread's keys while the store is away. Its client's processor time would count as the call's, so good inputs could be rejected.
- **Cost.** An owner that cannot release the bin is evicted. A bin is also moved if its long call would have ended.
- **Test.** `LargeCallTest`, in the simulator with the real state backend. It was not run on a cluster.

A bin was not moved if it had been copied whole, and the full disk then lost one of its files. `needsRoom` now goes by the files that the disk lacks, and not by a restore under way.
The test is `WaitingReadTest.aBinWhoseFilesAFullDiskLosesSaysThatItNeedsRoom`.

## Still open

The call starts over for as long as no worker has room.
A call whose first 1,024 reads or 4 MiB do not fit in the cache never gets to wait: that showed with the simulator's cache of 1 MiB, far less than a worker has.

**Failed attempt.** With `BinFiles.readLocal` reading from the store whatever the disk lacks, the test below passed. It was then run on a cluster, in a build that took 10 ms for each such read, as a stand-in for S3.
A call read 12,000 cells. It had not ended after 70 s, two fifths of the job's other keys got no answer in that time, and `status` named no problem, so the bin was not moved. That is worse than a bin that says why it waits.
Reading ahead does not help, since the cells lie in the order of their hashes.

`WaitingReadTest.soDoesOneOnANewOwnerThatHasNotCopiedTheFiles` is expected to fail. It shows that the read does not wait for the store.
