# Erasing a key

## The problem

A team that tried 0.6.0 could not erase one vehicle. A savepoint's writer refused built-in operators, removing the rest stopped the job for 107 s, and the old store kept the vehicle in 16 files.

Two things were missing. Nothing could order a change of state at one logical time, and nothing could list one key's cells, since a bin finds them by the hash of their whole names.

## Choices

Only the chosen options were built.

| Need | Option | Verdict |
|---|---|---|
| One logical time | A new signed record in the keys' lanes, as first designed | Each of checkpoints, losses, resizes, savepoints and `verify` would have to learn of it. The leader would have to announce it again without erasing twice. |
| | **A version of the job with the same code** | Chosen. Versions have all of that, and an exchange begins one no earlier than its senders. It costs a limit of 2,000, since each summary lists them all. |
| The key's cells | New names for an erased key's cells, and a filter in merges | Every event of such a bin would look its key up in a set, for good, and manifests would change. |
| | Cells ordered by key | It is another file format, and one large key would no longer spread over shards. |
| | **A scan of the bin's files, begun when the version is known** | Chosen. It starts after a flush, and the bin notes each wanted cell's first change from then on. Removing is then the ordinary operation. |
| The moment | A timer that sorts first | Events pass timers, and a key's timers run early, so each of those paths would need a guard. |
| | **The cursor stops before it, as for a savepoint** | Chosen. It adds one comparison where the cursor moves its time, and one where it looks ahead. |
| Old files | Waiting for ordinary merges | An idle bin is never merged, and a dead run stays for as long as a third of its shared file lives. |
| | Storing the whole lane again | A large lane has gigabytes in files of one run each, which hold nothing of other bins. |
| | **A forced merge of the keys' bins, and the lane's shared files again** | Chosen. `SearchTest` shows that the merge alone leaves the bytes in a neighbour's file. |
| A restore | Leaving the keys out of the savepoint's state | The job then reads their input between the savepoint and the erasure, which brings them back. |
| | **The same erasure at its own time** | Chosen. The restored job also answers as the first one did. |

The first design also dropped the records that wait in an agenda. But which of an exchange's records have arrived differs from run to run, and all that wait have a later time than the erasure. So they stay, and count as later input.

The list of keys has to be kept, for replays and restores. It therefore holds their hashes.

## What the tests found

- A window's removed row kept its key and total in the table's array, which every checkpoint stores whole. Those bytes are now cleared.
- An upgrade that began before a pending erasure carried it out early, as the newer version. The simulator's run with everything showed that in 2 of 24 seeds. Such an upgrade now follows the erasure, or is refused if it names its time.
- Each version loaded its own copy of the code, which an erasure would have sent back to the interpreter. Versions with one id now share a copy.

The right output of the run with everything splits each key's input at its erasures, and treats each part as a new key. `experiments/erasure` checks a real cluster with Kafka's own clients.

The seeds find all six planted faults, but neither kind of run is enough by itself. Forty seeds of the run with everything from 1020000000 on found four.
A bin that runs ahead past an erasure needs seed 700000051, and an erasure that overtakes an earlier savepoint needs 700000127.

`chaos --job operators --only erase-keys,kill-worker,kill-target-mid-handoff,kill-coordinator --faults 12 --at-once 2 --rate 150 --workers 3 --seed 6401` kept every promise through four erasures, with 31,900 inputs and 228 handoffs.

## Measurements

`experiments/erasure/run RELEASE FOLDER cells` erases from one bin of the real storage engine, with 64 MiB of memory and cells of 100 bytes. These are ms of CPU time, as the range of three runs on a busy AMD EPYC machine. Only the removal holds input up.

| Cells in the bin | Erased | Search | Removal | Compaction |
|--:|--:|--:|--:|--:|
| 300,000 | 100 | 29 to 38 | 0.5 to 1.2 | 60 to 90 |
| 3,000,000 | 100 | 259 to 288 | 0.8 to 1.7 | 730 to 840 |
| 300,000 | 30,000 | 43 to 101 | 16 to 25 | 60 to 100 |
| 3,000,000 | 300,000 | 649 to 1,279 | 89 to 200 | 720 to 820 |

Ten times the cells cost about ten times as much. The counts of the process's CPU time come in steps of 10 ms, and include the collector's.

On a real cluster with a minute's retention, 150 keys were erased just after a worker was killed, and just before a drain. All 3,407 answers around that time were right. After 83 s `erase --list` showed no copy, and no file of the store had the keys' bytes any more.
Before the erasure, 23 files of a like run's store had them.
The brokers' open segments and the workers' disks still did.

With a whole cluster on two cores of a saturated machine, erasing 20,000 cells made the slowest answer of that second take 0.5 to 0.9 s in four tries, against 0.1 to 0.2 s around it. With ten times the state and the keys, it took 2.0 s in one try.
That is far more than the removal's own CPU time, and the difference was not traced.

## What is left

- The removal of many cells holds up the whole cursor, for about half a second of CPU time for each million. Holding up only the keys' own bins would need them to leave it.
- Workers' disks keep dead runs in shared local files for no set time.
- A restore does not find the erasures of a later job in a savepoint of an earlier one, unless that is the one which the later job was started from.
- A shared table's rows are not erased, since they belong to no stage.
