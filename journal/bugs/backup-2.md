# backup-2: a restored bridge passed over new records after a loss

- **Found by** the outside test of backups.
- **How it showed.** A restored job's topic was emptied. After `--keep-state`, 500 new records got no answer.
- **Cause.** What the savepoint covered was a bare offset in the job's record.
- **Fix.** A ferry cuts the spec by its losses, and so does the next restore. See [stored offsets after a loss](../reused-offsets.md).
- **Cost.** None.
- **Test.** `ReusedOffsetsTest.norDoesOneFromBeforeItAlsoAfterAnotherRestore`.
