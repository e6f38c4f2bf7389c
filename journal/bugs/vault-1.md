# vault-1: a clone's `delete` emptied the store of an original that had been resized

- **Found by** the outside test of the fixes to backups and brokers.
- **How it showed.** 68 files became none.
- **Cause.** The fix of [backup-9](backup-9.md) looked for the token only in the logbook of the clone's layout, and took none for a job that had never run.
- **Fix.** If that logbook has no token, those of all layouts count. The check also comes before the leftover topics go.
- **Cost.** None.
- **Test.** `JobDeletionTest`
