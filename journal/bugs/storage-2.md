# storage-2: A repair filled the heap

- **Found by** the outside test of state and its storage.
- **How it showed.** The only worker with a copy of a lost file of 45 MB ended at each start.
- **Cause.** The repair held the whole file, and the whole piece again. Each upload to S3 held its whole file too.
- **Fix.** `MendedPack` checks the pieces in one pass and streams them in a second. `S3Body` keeps at most 8 MiB, and has a larger file written again for each reading. One that comes out differently is cut off before its end, rather than left to the server to refuse.
- **Cost.** A large file is read from the local disk two or three times for an upload to S3.
- **Test.** `RepairTest`, `S3BodyTest`, `CheckpointStoreTest`
