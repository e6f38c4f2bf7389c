# backup-19: a paused leader can damage a later savepoint

- **Found by** the outside test of the operator's tools, from reading. Only a unit test has shown it.
- **How it shows.** A leader is paused in `SavepointWriter.seal`. Its savepoint is cancelled, and another is taken to the same place. When it wakes, it spoils that one, which `savepoint check` and a restore then refuse as damaged.
- **Cause.** Nothing fences a deposed leader at a savepoint's place.
- **Fix.** It no longer deletes the shares of later orders, and it looks for its own once more before it writes the manifest. A pause within that last write can still replace the later manifest, so each seal first
  writes a copy under its SHA-256. Where a place has several copies and the manifest's shares are gone, `Savepoint.open` takes the copy whose shares are there. The later seal has deleted the earlier one's.
- **Not chosen.** A write that succeeds only if the file is absent. Not every S3 server or file system has one, and the later savepoint must be able to replace a manifest that lands just before its own.
- **Cost.** One more listing of each folder, and one more small file. An earlier release ignores the copy, and refuses such a savepoint as before.
- **Test.** `DeposedSealerTest`.
