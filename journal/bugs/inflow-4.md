# inflow-4: a bridge that had stopped in its history missed a deletion

- **Found by** the outside test of clients and connectors.
- **How it showed.** A job read a row, and stopped for longer than `delete.retention.ms` before it had read the row's tombstone. It went on with a clean `status`, and never got the deletion.
- **Cause.** Holes in the records from before a job's creation are excused. Only a table's bridge ended that once it had read some.
- **Fix.** Any bridge that reads deletions minds compaction from where it goes on. The expiry of a plain bridge's history stays excused.
- **Second fix.** A first pass minds compaction too, once it has lasted for `delete.retention.ms`. Where the job may not read the topic's settings, or that is 0, it goes by Kafka's default of a day, since every first load would otherwise wait for consent.
- **Test.** `KeyedTablesTest.soDoesOneThatHasStoppedInItsHistory` and the two cases after it.
