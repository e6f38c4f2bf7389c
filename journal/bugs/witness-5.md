# witness-5, J-14 and leads-13: Kafka goes back past a restore

The outside check of promises put a broker's disk back to before a restore. The coordinator then started afresh every ten seconds, since its ledger was gone, and `up` and `up --from` both refused (witness-5).
[Lost upgrades](../lost-upgrades.md) had noted the same for the job's topic alone (J-14). The cause was that only Kafka recorded a restore.

The restored job's store now has a copy of its record, which lists the ids of all jobs that it has replaced, also by earlier restores. If Kafka shows one of those, `RestoredRecord` creates the topics again, writes the savepoint's rows to an empty table log, and amends the record.
A running coordinator does this, and so do a node that starts, `up` and `create`. The job then finds its losses as usual.

A check of suspected bugs also showed that such a job could not go back to its first state, although that held no lost input (leads-13). No seal vouched for that state.
The restore now writes the savepoint's landmarks to the logbook (`Restored`), and `JobStart.ofRestored` offers the first state under those.

The replaced jobs' own topics come back with Kafka's disk. The restore notes their ids in the store, so `delete` takes them too.

It costs three small files in the store.

## Input from before the savepoint

If the loss takes such input, the first state holds it, and at first only `--keep-state` went on. The replaced job's store has restore points from before the loss, and Kafka's disk has brought its topics back.
So `up --from URL --undo` makes it the job again (`RestoreUndoing`), and it then accepts an ordinary loss. Its logbook gets counts of 0 for the restored job, and loses its stop.

| Option | Why not |
|---|---|
| Regain the restored job only if the savepoint's input is whole | An operator who has deleted the old store, or wants the new code, would have no way on. |
| Let `accept-loss` hand over, as it does after a resize | The two jobs have other code, parameters and stores, so the nodes' configuration has to change. |
| Compute a new savepoint offline from the old restore point | Nothing would send the former job's lost output again. |

It costs one option, and two small files in the stores.

## What is left

- If only some partitions go back, the replaced job's ledgers and exchanges stay deleted, and its restore points cannot be replayed. A fix would keep those topics and spare their input for `input-retention`, as a resize does. We did not build that.
- A job that was resized after its restore is refused, since the counts of all its layouts would be needed.
- Once the old store is deleted, no state from before the loss exists, so no program could go back.

`RestoreLossTest`, and `aRestoreThatKafkaHasLostIsRegainedFromTheStore` and `aRestoreIsUndoneOnlyOnceKafkaHasGoneBackPastItsSavepoint` in `JobRestoreTest`, show the fixes.
`RestoreLossTest.theJobGoesBackPastItsSavepointIfOnlyASourceHas` is expected to fail.
