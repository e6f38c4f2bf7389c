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

## Later restores and resizes

At first the undoing was refused if the restored job had been resized, or replaced in turn, so the lost input stayed in the state. The second case was found by reading.
It needs counts of 0 for every layout that has sent output since the savepoint. `Heir` reads a job's layouts from its store, and finds the job that it replaced in its savepoint.
The undoing follows that chain back, and gives up each job on it. So it needs their stores and savepoints, and a restore does no more work than before.

## What is left

If only some partitions go back, the replaced job's own topics stay deleted, and the undoing is refused. We made two attempts.

1. In the simulator, the former job came back with its topics in three conditions. With all of them kept, `accept-loss` succeeded but output stayed missing, since the ledgers hold the stop.
   With empty ledgers and kept exchanges, it went back to a point and was right. With all of them empty it could only go back to its start, which needs all of its input.
2. So we had the undoing create empty ledgers for a job of one stage, once it had found a point with whole input and files. On a real cluster that lost 6,624 inputs of one partition, state and answers were then exact.
   But the job also sent 3,738 rejects for no bad input, and `verify` failed on the restored job's output in the sinks. We took the change out again.

By reading, those rejects are the records that the restored job had written to the source's other partition. A job knows its predecessors' secrets (`FormerRecords`), but not a successor's.
A fix has to put that secret and the undone incarnations into the job's record, for the engine, `verify` and any later restore. For later stages and bridges, a restore also has to keep their topics for `input-retention`.

Once the old store is deleted, no state from before the loss exists, so no program could go back.

`RestoreLossTest` shows the fixes, as do `aRestoreThatKafkaHasLostIsRegainedFromTheStore`, `aRestoreIsUndoneOnlyOnceKafkaHasGoneBackPastItsSavepoint` and `twoRestoresAndAResizeAreUndoneAtOnce` in `JobRestoreTest`.
`RestoreLossTest.theJobGoesBackPastItsSavepointIfOnlyASourceHas` is expected to fail.
