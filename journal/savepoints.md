# Savepoints

## The problem

State could not leave its job. Checkpoints are of different times in each lane, name state by hashes and by places in the graph, and mean nothing without the job's own Kafka.
A savepoint has to cut all bins at one logical time T without a pause, survive any kill, and copy terabytes through no single process.

## Choices

None of the losing options was built.

| Question | Options | Choice |
|---|---|---|
| Where the order goes | A control record in each lane, as for an upgrade; or a record in each lane's ledger | The ledger. A cut changes no result, so replays need not agree on where they heard of it. A record in the lane would need a field in every checkpoint, a hold on the exchanges' frontiers, and a second way to lift a stop, since a stopped cursor reads no more. |
| Who cuts | The owner, while moves wait; or every copy | Every copy. A follower's snapshot is as good as the owner's, so neither a move nor a takeover voids the attempt. Each standby pays one flush. |
| How a bin is captured | An ordinary checkpoint at T; or a snapshot that is uploaded later | The snapshot. A lane has one checkpoint under way at a time, and the cursor would have had to wait for it. Its upload never becomes current, so no bin is ever loaded in the middle of a record. |
| Where the copy reads | The owner's disk; or the store | The store. It costs one read of all state, but a worker that dies after minutes of copying loses one share and not the cut. |
| What is copied | The backend's runs as they are; or named items | Items. Runs are hashed by a seed of their bin, hold dead versions, and will change. |
| How large a file is | Streamed, of any size; or 8 MB from memory | From memory. S3 asks for a body's bytes twice, and a reader can compare the checksum before it hands anything out. 6 TB takes 750,000 files, which about 6,000 indexes list, so the manifest and the ledgers stay small. |
| Bridged records that wait | Read them again; or keep them | Keep them. Late records are mixed in with them, so no offset divides a bridged partition at T. |
| When a stop is for good | When the manifest is written; or just before | Just before, in the cluster's ledger. Otherwise a deposed leader could write the manifest of a final savepoint that its successor had cancelled. |

## What the simulator found

- A window whose closing was rejected leaves its cell behind, with no timer. The first export listed it as open, and a restore would have emitted it. Four of the first 200 seeds showed it.
- A successor may reject an input that the earlier owner got through, if no output counts on it. A savepoint then differed from the job (seed 2125). Such a rejection now voids the attempt, and a bin is exported only once
  an ordinary checkpoint is past T. A stopped job gets no such checkpoint, so there the savepoint itself counts on the input.
- After a move, both owners export the bin. When one had finished, the checkpoint was deleted, and the other's failure voided the attempt (seed 6274). A failure now names its bins.
- An owner captured a checkpoint past T just before it read a final order. It was loaded again and stopped at T, behind that checkpoint, and so was never saved, while all output stood still. That now counts as a miss.
  One seed in about 1,300 showed it.
- A stopped job that wrote its savepoint again gave up at a damaged file that was about to be repaired. It now tries again at the same T.

## Cost

An event pays one comparison. `experiments/event-cost` ran one build with and without it, in turn, six times on a busy machine. With it, an event took 0.93 to 1.05 times the thread's time, and allocated 495 to 536 bytes
against 471 to 519. The first three runs all allocated more with it, and the three in the other order did not.

`experiments/savepoints/latency.sh` ran the fleet job at 4,000 events/s with 1 GiB of state and a standby for each bin. Two workers, three brokers and the load shared four cores of a machine with a load of 80.

| Turn | Scores' p99 in 20 s without a savepoint | With one | Time from the cut until it was whole |
|---|--:|--:|--:|
| 1 | 124 ms | 85 ms | 24 s |
| 2 | 50 ms | 63 ms | 18 s |
| 3 | 39 ms | 54 ms | 16 s |

That is 0.69, 1.25 and 1.38 times, and the phases with a savepoint include the start of the command's own JVM. It shows no pause. It does not show that a savepoint stays within 1.25 times, which needs a quiet machine.

Those runs rested for as long as the export had taken by the clock. On saturated cores that counted the wait for a core twice, and a final savepoint of 100 MB was written at about 1.5 MB/s, with output stopped.
The export now rests for its thread's CPU time, and a final one neither rests nor lowers its priority. Waits for the store therefore earn no rest any more. Neither the table nor that final savepoint has been measured again since.
The checkpoint from which it is copied is still uploaded at a low priority. The savepoint of a resize is not final, since output goes on, and so keeps its low priority too.

A cursor takes the snapshots of all its bins in one step, so a thread with tens of thousands of bins in one lane will show it. That was not timed.

## What was run

| Run | Result |
|---|---|
| `testing/fault-scripts/savepoints/kills.sh` | Six savepoints equalled its model, after up to 530,991 events. The stopped job's output was exactly that of the input before T. |
| 147,456 bins on two workers, with the store and the savepoint on SeaweedFS | Two savepoints of 51 MiB took about a minute each, and `verify` passed. |
| The four rules in `sim/mutations` | Seeds 0, 19, 52 and 256 noticed their removal. |

## What each failure does in 0.5.0

| What happens | What becomes of the savepoint |
|---|---|
| A worker dies, or a bin moves | The next owner goes on with it. At most about 1 GiB, or one larger bin, is copied again. |
| The leader dies, or the whole cluster is restarted | The next leader goes on with it. |
| A worker hears of it only after its time, or an upgrade has begun in only some lanes | The leader tries a later time, five times in all. With `--at`, it fails. |
| A worker cannot write to the place for a minute | It fails. |
| A bin is parked, or Kafka has lost records | It is refused, or fails. |
| The job is behind its input | It waits until the job has reached its time. |
| A lane's time has leapt into the future | It fails, since that lane has passed every time that the leader tries. Take an offline one. |

A job of an earlier release can take savepoints once all of its nodes run this one.

## Reading runs side by side

A worker's export made one request at a time, about 40,000 for its share of the fleet, so at least 25 minutes. Reading eight shards at once would take 200 MB of a small worker's heap.
`ScannedRun` instead asks for all of a shard's runs together, a few MiB ahead in each, and begins the next shard early. `experiments/dense/ScanTime.java` scans one bin of 46 MB behind a store that adds 30 ms.
Its 92 requests took 3,550, 3,470 and 3,476 ms one at a time, and 687, 671 and 673 ms with sixteen readers. A savepoint's own files are still written one at a time.
