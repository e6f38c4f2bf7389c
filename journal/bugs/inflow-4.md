# inflow-4: a bridge that had stopped in its history missed a deletion

- **Found by** the outside test of clients and connectors.
- **How it showed.** A job read a row, and stopped for longer than `delete.retention.ms` before it had read the row's tombstone. It went on with a clean `status`, and never got the deletion.
- **Cause.** Holes in the records from before a job's creation are excused. Only a table's bridge ended that once it had read some.
- **Fix.** Any bridge that reads deletions minds compaction from where it goes on. The expiry of a plain bridge's history stays excused.
- **What it leaves.** One reader that takes longer than `delete.retention.ms` over a history, with no stop, does not notice. Minding that too would make every first load wait for consent where the job may not read the topic's settings.
- **Test.** `KeyedTablesTest.soDoesOneThatHasStoppedInItsHistory`. The case with no stop, `andOneWhoseOnlyPassOverItsHistoryOutlastsATombstone`, is expected to fail.
