# backup-11: `delete` broke a savepoint in the store's folder

- **Found by** the outside test of backups.
- **How it showed.** A final savepoint went to the store's own place, and `delete` removed its code.
- **Cause.** Stores and savepoints both have a folder `versions`, and neither refused the other's place.
- **Fix.** Each now refuses the other's place. `delete` spares that folder where 0.5.0 has already put a savepoint there.
- **Cost.** None.
- **Test.** `SavepointTest.aJobsStoreIsNoPlaceForASavepoint`, `JobDeletionTest`
