# Resizing a running job

A final savepoint and a restore can change a job's size, but output waits while all state is copied twice. That is 36 s for 10 GiB, and hours for 6 TB. The aim is a wait of 2 s at any size.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Stop, and let the new bins share the old bins' files | Timers and open windows must still be divided during the stop, and every bin starts cold. Each file keeps other bins' keys until it is merged. |
| Copy in rounds, and stop for the last difference | The last round holds every key that was active, and all timers. It needs a difference of two checkpoints, which merges hide. The bins start cold. |
| Add the new layout as further stages of the same job | A change of wiring restarts the coordinators and reloads all bins, which took 3.5 s in a tiny job. It would be needed twice. |
| Restore a second job, with a secret of its own, and keep it silent | It makes its own copies and frontiers. A bridged record could then be late for one job and in time for the other, and would be lost or counted twice without a trace. It also needs its partitions from the start, and producers would write to them while the first job still has the output. |
| Have the second job read the source through a bridge | All input would be copied for good, and the problem of late records stays. |
| Have a silent successor read the job's own lanes | Chosen. |

## The design

A bin's state follows from its lane's records alone. So a successor that reads the *same* records, with the same copies, frontiers, rulings and table log, has the same state by construction. It keeps the job's secret, sources and versions.
It has its own ledgers, exchanges and checkpoints, and is otherwise an ordinary job, so takeovers and standbys need nothing new. Until it takes over, it writes no record to a source or a sink.

- **The start.** The savepoint of a resize keeps the records that wait in a source, and the marks by which repeated copies are dropped. The successor begins at the very offset where each lane was cut.
- **More lanes.** With four times as many, the keys of lane 9 were all in lane 1. So lane 9 reads partition 1 and passes over the other keys, up to an offset that the takeover names, and then goes on in partition 9.
  We call that a *splice*. The partitions are added only after the takeover, so a resize that is given up leaves no trace.
- **Offsets before a splice are negative.** A lane's offsets must rise, and a new partition begins at 0. Raising the later offsets instead would have reached trimming, `verify`, savepoints and users' messages for good.
- **The takeover** reuses the stop of a final savepoint, without its files. Both layouts pause at one time. When every bin of both has reached it, and the old ones' output is acknowledged, one record in the old cluster's ledger decides.
  If that takes over a second, the pause is lifted and tried again later. The successor first rehearses a pause alone, which is the test of whether it is level and warm.
  It may not tick a source yet, so at first a job with no input never passed a rehearsal: 0 of 3 simulated runs took over in 100 s. The earlier simulated runs all had input. The former layout's aggregator now ticks the sources for it (`RehearsalTicks`).
- **Each stage has its own time.** A bridge with an hour of lateness is an hour behind, and one time for all would stop the other sources for that hour. A later stage takes the least time of those that feed it.
- **Sinks keep their partitions.** Lane 9 writes to partition 1, which is why lanes grow by whole multiples.

What is not in a lane cannot be followed. An input that either layout rejects by a decision in its ledger makes the resize fail. A job that has accepted a loss is refused, since its lanes hold records that only its own ledgers tell it to pass over.

## What went wrong

- A bridged lane took its time from the brokers' stamps before its splice, since "from offset 0 on" no longer meant "always". Prompt records were rejected as late in ten of the first 23 seeds.
- A ferry of the first layout was still running during a second resize. Its late copy was taken for a misplaced record and counted twice (one seed in 40). A signed copy that is not at home is now ignored everywhere.
- A job to which an upgrade had added a sink crashed its workers, and an added stage began with no state. A restore makes a new wiring, so the code that a resize reuses had never met either. The simulator lacked such jobs, and a real run found it.
- At first a pause waited for any checkpoint under way, and so its notice doubled up to 32 s. On a starved machine a resize then took five minutes. A pause stores nothing, and now waits only for a checkpoint that may be past its time.
- We took the adding of partitions to be harmless to producers. It is not (KAFKA-15591), so a source now keeps its partitions, and the added lanes lie in [an annex](annexes.md).

## Runs

`experiments/resizes/run` has the scenes, at 2,000 events a second. A model that knows nothing of layouts judged all output. Its bridge gets records at the very bound of lateness, and each must be either counted or rejected, once.
Eight processes and the load shared four cores of a busy machine, so the waits are no measure of a real cluster.

| Scene | Outputs, all right | Longest wait around a takeover |
|---|--:|---|
| 4 lanes to 16, and then 256 bins, on synced topics; two runs of early builds | 491,357 and 718,391 | 3.0 and 5.2 s for the lanes, 1.4 and 1.3 s for the bins |
| A cancellation and four resizes, with kills of the command, the leader, a worker and all nodes | 533,303 | Not measured |
| One bin of 1 GiB into 4 lanes and 64 bins | 177,153 | 0.9 s |
| A shared table, added stages and dropped state, with an upgrade and a restore afterwards (`experiments/successions`) | 850,241 | Not measured |

In the wait of 5.2 s, brokers were still refusing appends to the 24 new partitions over two seconds after these had appeared.

`experiments/resizes/wait.sh` ran the fleet job on a quiet machine of 32 cores: 250,000 events a second, 2 GiB of state, four workers, the batch producer, and all files in memory. Every score came, but `verify` was not run.

| Resize, two runs each | Longest wait of any output | Of a score | Scores' p99 over the whole run | Done after |
|---|--:|--:|--:|--:|
| 512 bins to 2,048 | 766 and 930 ms | 766 and 350 ms | 447 and 139 ms | 51 and 42 s |
| The same, and 4 lanes to 16 | 979 and 1,147 ms | 676 and 619 ms | 334 and 262 ms | 46 and 40 s |

## Checking a cancellation and a takeover

The scenes took any failed resize for a cancelled one. They now demand that reason, the former topics and partitions, and a verdict of `verify` over all output.
`verify` itself skipped every record that was timed before the takeover, and so would have passed a successor that sent such output again. The takeover now records where the sinks ended (`AfterResizeTest`).

With both changes, `experiments/resizes/run kills` ran once, with 23% of its cores' time stolen. After the cancellation the job had its former topics, and `verify` found all 194,351 outputs equal.
After the four resizes with kills, the model found all 989,781 outputs right. **The scene still failed,** because `verify` reported three lost copies.

- We first suspected the kill of all nodes at the takeover. But the three records dated from the last resize's savepoint, and the broker's files held their copies.
- Each lane is cut where it has read to. So a copy can lie before its lane's cut while its original lies behind its own, and `verify` asked for that copy again. It had allowed for this only in bridges.
- It now passes over what the savepoint marks as copied (`SavedCopiesTest`), and passes on the same files. The whole scene has not been run again.

The same check of a cancellation in `experiments/resize-promises`, which strikes while the new layout is running, has not been run.

## Not done

- The leader divides all state alone, and begins again if it is replaced. `Division` has parts, which workers could share.
- A resize adds no ferries and no partitions of sinks.
- Each layout may fetch ahead as much as one alone, which is a twelfth of the heap at most. The other budgets are halved. They had been whole, and could add up to all of the heap.
- A job cannot go back to a restore point of its former layout ([splice-4](bugs/splice-4.md)). [splice-2](bugs/splice-2.md) has what it can do after a loss.
