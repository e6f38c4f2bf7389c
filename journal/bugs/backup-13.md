# backup-13: an offline savepoint had no shared tables

- **Found by** the outside test of backups.
- **How it showed.** Payments that had waited for the restore were converted at a rate from their future.
- **Cause.** The offline command wrote its manifest by itself, without the step that adds the tables.
- **Fix.** `SavepointSeal` writes the manifest of every kind. A job that is down settles no more, so its tables are saved as far as they had got.
- **Cost.** None.
- **Test.** `JobRestoreTest.anOfflineSavepointHasTablesAndLandmarks`.
