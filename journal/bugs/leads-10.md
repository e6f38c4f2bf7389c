# leads-10: a source that was restored as a bridge repeated rejects

- **Found by** reading the code, and then shown from outside.
- **How it showed.** Of 4,238 records without a key, 13 were rejected twice.
- **Cause.** A lane reads ahead of its cut and rejects such records at once. Only a source of the restored job was told how far.
- **Fix.** Bridges inherit those offsets too, through any number of restores, and share `FormerRejects` with sources.
- **Cost.** A ferry looks at an array for each record, which is empty in most jobs.
- **Test.** `SameKafkaTest.aBridgeDoesNotRepeatWhatTheSourceHasRejected`.
