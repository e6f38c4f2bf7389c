# logs-2: one bit in an index hid records, or showed aborted ones

- **Found by** the outside test of the brokers' fixes.
- **How it showed.** With a bad `.index`, a reader and a job skipped 988 of 2,900 records. With a bad `.txnindex`, 20 aborted records reached the sink.
- **Cause.** Indexes have no checksum, nothing checked them, and Kafka rebuilds them only from the recovery point on.
- **Fix.** At each start, `Indexes` compares the entries of all three indexes with the batches, and asks for an entry for each aborted transaction, and for each closed segment's latest time.
  On a mismatch it deletes the segment's `.index`, and Kafka rebuilds all three. Nothing is set aside. A torn segment and those after it are left to Kafka's recovery.
- **Cost.** A start reads each topic's log a second time. That was not timed.
- **Tests.** `DamagedLogTest.aBadBitInAnIndexHasItRebuilt`, and those after it. In one run for `.index` and one for `.txnindex`, the script's reader and sink had all records and no aborted one.

## An index that goes bad while the broker runs

- **How it showed.** With one entry overwritten under a real broker, a reader missed records or got an aborted one, and a search by time gave a later offset.
- **Fix.** `IndexLookups` compares each entry of `.index` and `.timeindex` that Kafka uses with its batch. On a mismatch Kafka reads from the segment's start.
  A segment's latest time is read when its log opens. Nothing near a batch shows a `.txnindex` entry to be right, so `AbortedEntries` has Kafka read those from memory.
- **Cost.** One more small read for each lookup, and 34 to 68 bytes of heap for each aborted transaction in the logs. A start maps every time index. None of it was timed.
- **Tests.** `RunningDamageTest`.

## A `.txnindex` that goes bad as the broker starts

- **Cause.** The copy in memory was read anew when Kafka opened the log. A broker that waits for others does that long after the check.
- **Fix.** `Indexes` hands the bytes that it has checked to `AbortedEntries`. If the same file has others when Kafka opens it, they are written back. No further place in Kafka is changed.
- **Cost.** The copies are in memory from the check on.
- **Test.** `AbortedEntriesTest`, with a file that is zeroed and one that is cut short.
- **Still open.** In that same span, a `.txnindex` that vanishes whole is not missed, since Kafka then opens nothing (`AbortedEntriesTest`). The last entry of a `.timeindex` is trusted too.
  Checking again once Kafka has opened the log would read every log a third time, and Kafka's recovery rightly changes these files in between. That was not built.
