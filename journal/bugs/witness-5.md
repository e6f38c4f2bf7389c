# witness-5, J-14 and leads-13: Kafka goes back past a restore

The outside check of promises put a broker's disk back to before a restore. The coordinator then started afresh every ten seconds, since its ledger was gone, and `up` and `up --from` both refused (witness-5).
[Lost upgrades](../lost-upgrades.md) had noted the same for the job's topic alone (J-14). The cause was that only Kafka recorded a restore.

The restored job's store now has a copy of its record, which lists the ids of all jobs that it has replaced, also by earlier restores. If Kafka shows one of those, `RestoredRecord` creates the topics again, writes the savepoint's rows to an empty table log, and amends the record.
A running coordinator does this, and so do a node that starts, `up` and `create`. The job then finds its losses as usual.

A check of suspected bugs also showed that such a job could not go back to its first state, although that held no lost input (leads-13). No seal vouched for that state.
The restore now writes the savepoint's landmarks to the logbook (`Restored`), and `JobStart.ofRestored` offers the first state under those.

The replaced jobs' own topics come back with Kafka's disk. The restore notes their ids in the store, so `delete` takes them too.

It costs three small files in the store.

## What is left

- If the loss takes input from before the savepoint, the first state holds it, and only `--keep-state` goes on. Going back to the replaced job would need its store and its code, which the manual lets an operator delete. We did not build that. That is a true limit only once that store is gone.

`RestoreLossTest` and `JobRestoreTest.aRestoreThatKafkaHasLostIsRegainedFromTheStore` show the fixes.
