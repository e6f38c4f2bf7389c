# K2-9: a job that is killed, and left beyond its sinks' retention, repeats output

**Open** for the seconds before the kill, where no exact answer exists. Known from the manual, and shown by the outside test of the clients' record.

- **How it showed.** The job waited for `accept-loss`, and then sent 5,299 of 5,720 outputs again.
- **Cause.** The acceptance dropped all cuts and marks, though only the sinks had expired.
- **What is fixed.** `Resumed` keeps them, and names the offsets that have expired (format 4). The same run then repeated 732 outputs. A job that was idle for some seconds before
  the kill goes on by itself. It did before too, unless others had appended to its sinks since its last mark ([core-8](core-8.md)).
- **Why the rest cannot be.** Take two runs that are killed after the same mark. In one, a batch of bin 1 reached the sink, and in the other a batch of bin 2. Once it has expired,
  the ledgers, the store and the sink's offsets are the same in both. Whatever is sent then is a repeat in one run, or leaves a gap in the other.

  | Thought through | Fails because |
  |---|---|
  | Record each batch before it is sent | A kill can come between the two. |
  | Write output and its count in a transaction | It is exact, but is the design that Tidewater exists to avoid: all output would wait for a commit. |
  | Keep sinks for ever, and have the leader trim them | Their retention is their owners' to set. |

- **Tests.** `ExpiredSinksTest.acceptingAnExpiryRepeatsNothingThatWasMarked`. `acceptingAnExpiryRepeatsNothingAtAll` is expected to fail.

**Ended in 0.5.0.** The leader [trims the sinks](../wrong-clocks.md#deleting) by their owners' retention, so nothing expires while the job is down. Output that somebody else deletes then is still a loss.

**Compaction** made a job repeat all output since its last mark, because the acceptance had scans begin behind the compacted offsets. They now read what is left there. A bin's last record is its key's last, so it survives, and counts for all before it.
`WholeRecordsTest.aKilledJobRepeatsNothingOfWhichCompactionHasLeftALaterRecord` shows it.

**Still open:** the last records themselves are gone, because an operator has deleted them or they were tombstones that Kafka has dropped. The argument above holds then. Two more ways were thought through, and not built:

| Way | Fails because |
|---|---|
| Count the offsets since the mark, or ask the broker for the writer's last sequence number | Both give a number of records, and not their bins. Which bin goes first depends on cold cells and on timing, so no replay can tell. A wrong guess turns a repeat into a loss. |
| Record each batch's bins first, and let that sequence number say whether it landed | All output would wait for the ledger. Kafka also forgets a producer after a day by default, which is sooner than it drops a tombstone. |

The argument assumes only that an output is visible once it is appended. So it covers every program that does not hold all output back for a transaction.

`SinkLossTest.aKilledJobRepeatsNothingThoughItsLastOutputWasDeleted` is expected to fail.
