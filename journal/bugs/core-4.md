# core-4, connectors-8, connectors-4: a large record's fate went by its partition

**Found by** the outside tests of the core and of the connectors. A misplaced record of 1,010,000 bytes was rejected, and the same record in its home lane counted.
A compressed one of 5,000,000 bytes was rejected as having no key, with no offset, and `verify` failed.

**Cause.** A source took batches of 1 MiB, so a copy, which is not compressed, was limited to 1,000,000 bytes. The reader blanked a record that decompressed to
more than 4 MiB and 64 KiB, and neither the reject nor the reference knew why.

**Fix.** Under the fourth rules an input's key and value may have 4 MiB, in any lane. Sources take batches of 4 MiB and 64 KiB, which holds any copy. That is also
what the reader decompresses, so only a compressed record is ever blanked. It is marked, and its reject gives the size limit and the offset. `verify` has the same rules.

**Cost.** `create`, `up` and an older job's coordinators raise the limit of an existing source, which takes AlterConfigs. Where nobody has raised it, a misplaced record of over 1 MiB stops its
worker until somebody does. A home record of over 4 MiB, which took compression or a raised limit, is now rejected.

For bridges, see [connectors-4](connectors-4.md).

**Tests.** `StraysTest.oneSizeLimitHoldsInEveryLane`, `FetchedRecordsTest` and `TopicsTest`, which also pins the stop.
