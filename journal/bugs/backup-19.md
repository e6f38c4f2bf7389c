# backup-19: a paused leader can damage a later savepoint

- **Found by** the outside test of the operator's tools, from reading. Only a unit test has shown it.
- **How it shows.** A leader is paused in `SavepointWriter.seal`. Its savepoint is cancelled, and another is taken to the same place. When it wakes, it spoils that one, which `savepoint check` and a restore then refuse as damaged.
- **Cause.** Nothing fences a deposed leader at a savepoint's place.
- **Fixed so far.** It no longer deletes the shares of later orders, and it looks for its own once more before it writes the manifest. That costs one more listing of each folder.
- **Still open.** A pause within that last write lets it replace the later manifest. A fix needs a write that succeeds only if the file is absent, which the stores do not offer yet.
- **Test.** `DeposedSealerTest`, whose `itsLastWriteDoesNotReplaceTheLaterManifest` is expected to fail.
