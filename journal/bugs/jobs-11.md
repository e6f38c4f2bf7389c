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

## Still open

A call still starts again at each cell that is only in the store. That ends once the files are copied, so it lasts only on a disk with no room for them.
Waiting for the store instead would hold all of the thread's keys for as long as the store is away, and was not tried.

`WaitingReadTest.soDoesOneOnANewOwnerThatHasNotCopiedTheFiles` is expected to fail.
It shows that the read does not wait, and not that a call goes on for ever.
