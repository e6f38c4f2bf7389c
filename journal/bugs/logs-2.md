# logs-2: one bit in an index hid records, or showed aborted ones

- **Found by** the outside test of the brokers' fixes.
- **How it showed.** With a bad `.index`, a reader and a job skipped 988 of 2,900 records. With a bad `.txnindex`, 20 aborted records reached the sink.
- **Cause.** Indexes have no checksum, nothing checked them, and Kafka rebuilds them only from the recovery point on.
- **Fix.** At each start, `Indexes` compares the entries of all three indexes with the batches, and asks for an entry for each aborted transaction.
  On a mismatch it deletes the segment's `.index`, and Kafka rebuilds all three. Nothing is set aside. A torn segment and those after it are left to Kafka's recovery.
- **Cost.** A start reads each topic's log a second time. That was not timed.
- **Not noticed** (by reading). A `.timeindex` that is missing or lacks entries. A wrong entry or a lost one for a transaction that began before the first segment, in some cases. Damage while the broker runs, until its next start.
- **Tests.** `DamagedLogTest.aBadBitInAnIndexHasItRebuilt`, and the three after it. In one run for `.index` and one for `.txnindex`, the script's reader and sink had all records and no aborted one.
