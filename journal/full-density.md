# Full density: seeding, checkpoint bytes, indexes and the clean-up

A worker at full density has 15 GB in 328 bins, 10,000 vehicles and 5,000 events/s. The programs are in `experiments/full-density`.

## Seeding

A prefill of one such worker is 14 million events, and `verify` then held all 15 GB on its heap. So full density had been run four times, twice
unchecked, and a 40 GB bin never.

| Choice | Taken | Not taken |
|---|---|---|
| Writing | `CheckpointBuilder` sorts a bin's hashes, and makes each value as its run is written: 8 bytes of memory for a cell, and no disk | Putting cells through a backend, which needs a disk as large as the state and merges it all several times |
| The values | A codebook that has learned one event | An untouched one. The job makes just that for a cell that is missing, so a lost cell would have passed the check. |
| Telling the job | The ledger's first record is a `Resumed` with no term, which already means "go on from these checkpoints" | A start in the job's record, which every reader of the empty checkpoint would have had to know |
| If the seed is lost | Each lane's first offset is a tick that is deleted, so the bin waits as in any trimmed lane | Leaving it: the bin would have replayed the lane onto no state, and given wrong scores |
| The reference's state | Cells are read from the checkpoints when an input first needs them | Computing them again from the generator. That is faster and checks the builder too, but serves no other checkpoint. |

The seed's writer is in no ledger, so its files [stay until the ledger is trimmed](bugs/K2-47.md). The reference stops a call at a cell that it has yet to read, as a worker does, so a
slow store is not blamed on the job. It first runs each batch of input to no effect, and so reads 32 cells at once. It starts from cells only: a checkpoint
with timers, windows or output before it is refused. The builder and the reader share the run format with the engine, so a fault there could hide; `SeederTest`
also checks a score's count against the known number of events.

**A wrong seed passed the check.** The first seeder numbered map cells as the load does, while the job names them by latitude and longitude. No event ever found a seeded codebook, and
neither did the reference, so all outputs agreed. It showed only when takers on separate machines made 2 reads from the store where 400 were due. `SeederTest` now compares the seeded names with those
that a prefill reads.

## What checkpoints write

`CheckpointBytes` runs the production backend on simulated time, for 4 of the 328 bins, and scales the counts. It starts from seeded state. Extras are left out, and
counted as one more file. Its changed cells agree with an earlier count on a real worker (1.9, 0.33 and 0.19 MB/s).

**The workload's floor is 0.19 MB/s** at 300 s: 143 vehicles a second enter another cell of 1 KiB, and 10,000 stay in theirs. No interval brings it under 0.15.
Above that come the merges, each of which is uploaded. A shard takes 45 kB from a checkpoint and has 11 MB, so tiers of 6 made three passes before the whole shard's.

| Runs in a tier; 300 s, five days | MB/s | Writes/s | Runs in a shard, mean and most | Largest checkpoint, GB |
|---|--:|--:|--:|--:|
| 6, as before (two seeds) | 0.665, 0.665 | 0.056 | 9.6, 17 | 10.6, 9.7 |
| 8 | 0.600 | 0.047 | 11.2, 21 | 10.6 |
| 12 | 0.561 | 0.048 | 13.9, 25 | 5.2 |
| 16 | 0.516 | 0.048 | 16.7, 32 | 7.9 |
| **12, and 9 to 17 for the older tier, by shard** (two seeds) | **0.572, 0.568** | 0.052 | 14.1, 22 | 2.9, 2.8 |

The largest checkpoint was the surprise. All shards get a run from each checkpoint, so all reached their third tier together, and a worker would have written
10 GB at once and held the inputs on its disk as well. A short run never shows it. (The last row's 2.9 is mostly two whole shards in a sample of sixteen.) The newest tier
is not staggered: its runs share packs, and a pack that dies by degrees is written again. Bins under 16 MiB keep tiers of 6, since 100,000 of them would pay for
more runs in heap. The price for large bins is 14 filters for a cold read in place of 10, and as many more indexes in a takeover. The table under Indexes shows no cost in CPU.

**Not built: never uploading a merge.** The store would keep a tree of its own, of what each checkpoint changed. That gives about 0.3 MB/s, but 288 more runs a day
in each shard, which a taker would have to fetch and search just when output waits. Wider tiers are the same trade, stopped where the target is met.

Files average 29 GB over the five days, in which live state grows from 15 to 21 GB. That is unchanged: a shard is merged whole once its newer runs outweigh the oldest.

### On real workers

`bench C1 --state 2g --bins 88` has two workers with the full rate and vehicles, but 1 GB each. Every output was checked. The machine had three or four times as many busy threads as cores, so
standbys gave way again and again, and their bins went back to 5 s. **The bytes follow the standbys, and so does C1.**

| Commit, seconds | Seconds in which some bin had no standby | MB/s a worker | Writes/s a worker |
|---|--:|--:|--:|
| 60716a3, 900, with the wrong seed | About 280 | 0.43 | 0.25 |
| 4b8ba3d, 900 | About 195 | 0.68 | 0.24 |
| b631599, 600 | About 565 | 2.39 | 0.92 |
| b631599, 300 | About 220 | 1.76 | 0.80 |

Only the last run's log was read. Five of its six sheddings were for *memory*, which `StandbyRoom` infers from events held at cells for 250 ms of a second. A starved machine causes that, but so might
the ordinary cold reads of full density. A quiet machine has to tell which.

In the second run's last 335 s all bins had standbys. Each worker then wrote one checkpoint, of 65 and 86 MB, in 9 and 10 files with its later stages'. A run at the full 15 GB was stopped after 90 s of load, when other work left the machine short of memory.

**Open windows are written whole,** and that stays. They took 0.3 to 0.6 MB of a checkpoint, under 1% at 300 s. At 5 s most rows have changed anyway, since a vehicle sends every 2 s.

**The leader writes too,** which none of these figures count: each lane's logbook page every 2 s, and ten pages a second at most, of about 1 kB. That is 0.025 writes/s for each of 400 workers, which brings
the total to 0.08. With fewer than 200 workers it alone breaks the 0.1. The pages are what shows a log that has gone back, so they were left as they are.

### A bin with no standby

| Interval; time simulated | Changed cells, MB/s | Written before | Written now | Writes/s now |
|---|--:|--:|--:|--:|
| 5 s; 3 h | 1.93 | 3.85 | 3.47 | 0.69 |
| 30 s; 24 h | 0.50 | 1.41 | 1.08 | 0.15 |
| 60 s; 48 h | 0.33 | 1.32 | 0.83 | 0.10 |

(A real worker of the first release, whose open windows were cells too, had written 6.1 MB/s at 5 s. The gap was not traced.) None of these meets 0.6 MB/s, so C1 needs standbys.

**Tried and taken back** (f421fde): one interval for each 2.5 GB of a cursor, up to 30 s and 250,000 events. It cuts the bytes to a third, and we reckoned that such a takeover waits many seconds
anyway. But its replay has 3,600 more cold cells at worst, or 500 for each of seven takers, and on separate machines a taker got only 25 to 50 small reads a second from the store (below).
That would add up to ten seconds or more, to miss C1 by less. This is arithmetic: the two intervals were not run side by side. So a bin with no standby stays at 5 s, which bounds its replay,
and stretches to 30 s only while the store is overloaded, as before.

### The rival: frequent checkpoints of changed bytes

`ChangedBytes` runs 300 s of a worker's traffic on real codebooks, writes each changed word, and checks that applying the deltas gives the owner's cells. Times are thread
CPU on a busy machine, for three seeds.

| | MB/s of deltas | Writes/s for them | Making them, ms in 300 s | Recovering 300 s, ms |
|---|--:|--:|--:|--:|
| Deltas every 5 s | 0.112 | 0.2 | 1,689, 1,461, 1,697 | 176, 251, 238 |
| Every 20 s | 0.039 | 0.05 | 797, 797, 742 | 113, 106, 97 |
| Rare checkpoints: the model's part of a replay | | | | 763, 1,036, 1,076 |

Deltas are 17 times smaller than the cells, but they come on top: a cold read cannot follow a chain of them, so whole cells must still be written now and then.
With those every 300 s the rival only adds bytes, to save a second or two of CPU when both copies are lost. Its best case is whole cells once an hour (0.368 MB/s and 0.031 writes/s) and
deltas every 20 s. **That is 0.41 MB/s against our 0.57, so it wins on bytes.** But a taker must then read every cell that the hour touched before it can apply the deltas, 510,000 in place of 51,000,
and cold reads are what a takeover waits for. It also needs an old copy of each changed cell, and a new format. Rare checkpoints meet the target, so they stay.

## Indexes

They took 0.65% of the state on the heap, with no limit: 270 MB of a 1 GB heap for a 40 GB bin. `IndexPool` keeps the first 16 MiB there and the rest outside, from the cells'
budget. With all of them outside, a worker of 300 MiB would have lost a third of its 46 MB cache while its heap stood empty.

| Way to free an index that the event thread may be reading | Why not |
|---|---|
| A shared `Arena` for each | Closing one stops every thread, and a worker has 18,000 |
| The collector's | Frees nothing until an old collection, so it is no limit |
| A count of readers | Two atomic writes for each filter, on lines that the disk's threads also write |
| **Chunks that are never unmapped, and a check after the read** | Taken. Memory stays with the pool when bins leave. |

Beyond half of the budget, indexes make way in turn and are read again from the disk. Reads stay right and get slower, and the log says so once.

**The pool first made cold events dearer.** A filter is two more pointers away, and the event thread asked a shard's filters newest first, so nearly all of them. `StateBenchmark`, with 32 MiB, 75,000 vehicles
and 54% of events cold, ran five builds side by side on a busy machine, three times:

| µs of CPU for an event | Event thread | Whole process |
|---|--:|--:|
| Before (9bce638) | 6.0, 6.0, 5.1 | 26.9, 23.3, 25.7 |
| The pool | 6.8, 7.2, 6.4 | 29.9, 32.5, 29.6 |
| The pool and wide tiers | 7.1, 7.6, 6.1 | 28.7, 28.4, 27.7 |
| The pool, asking the oldest run first | 6.4, 6.1, 5.1 | 27.6, 26.2, 28.3 |
| **All three** | 6.3, 6.0, 5.3 | 27.0, 25.4, 28.6 |

The event thread is about where it was. The process is up to a tenth dearer, since the disk's threads must still go newest first. T2 was not run again.

## The clean-up

`StoreSweep` fills a directory with 6 TB of sparse files: 100 lanes, 572,000 files, 1,600 live manifests of 550 kB. It adds 30 ms to each request, 100 ms to each thousand
names, and reads at 80 MB/s on a connection.

| | One thread, every round | Four lanes at a time, with rests |
|---|--:|--:|
| The first round, s | 198 | 49 |
| A lane is swept every, s | 265 | 290 |
| A sweep of all lanes: listings, manifests, deletions | 600, 1,600, 100 | The same |
| Live files read back, MB/s; 69 make a pass in a day | 16 | 68 |
| Requests a second, in all | 13 | 27 |
| CPU, cores | 0.10 | 0.09 |

The old rounds were slow, but garbage was never the trouble: five minutes of it is 1% of the store. What fell behind was the reading back, since a lane could save up only a minute's
allowance, so a pass took over four days. A doubted file also waited for the lane under way, and now has a thread of its own.

Parallel lanes alone would have read 880 MB of manifests every minute, so a lane now rests until its listing and manifests have come to its share of 4 MiB/s, and five minutes at most.
Small stores are still swept in every round. Caching manifests was the first idea and was dropped: they name 29 million pieces, and a cached one says nothing of whether the stored one is
still sound, which trimming depends on. Four lanes' pieces as objects made the first round cost 81 and 107 s of CPU, mostly in the collector, against 28 before. As bytes, and with the
JVM held to four processors, it costs 24.

## One bin of 40 GB

`bench M2-40g --set standbys=0`, once, at 23c50ff with the seeder of 61bb293, on a machine with three times as many busy threads as cores. The bin had 41.4 GB of files, 26,667 vehicles and 13,333 events/s, and each worker 4 GiB.
The destination's files were in memory. To fit the disk, each seeded file in the store was replaced by a hard link to the source's copy of it. Memory was not limited.

| | |
|---|---|
| Seeding, with the nodes' start | 74 s |
| The source's copy, until its first checkpoint | 88 s |
| **The move** | **229 s:** about 170 s to copy, and the rest to catch up. The handoff did not fall back. |
| Each worker's resident memory | 3.9 GB at most |
| The check | All outputs of 3.9 million events equal, in 148 s |

Its latencies are the machine's: p99 was 112 ms before and 61 with the move. In the median second the bin stood still for 293 ms at cold cells, so [that miss](move-latency.md#m2-10g-a-bin-waits-as-one) will remain.

## On separate machines: the attempt at S3 failed

`run.sh` had eight workers of one core and 4 GiB, three brokers of two cores, and Garage with one copy on six machines of one core, at 60716a3. Each disk had 25.7 GB free, so standbys
would have fitted beside 7.5 GB at most. The machines could be had for 29 minutes, and the run with standbys was never reached.

| Step | What happened |
|---|---|
| Seeding through the store's own machines | 90 MB/s in all, since each block crossed two of them. Given up. |
| Through a gateway on each worker's machine | 121 GB in under 8 minutes, about 260 MB/s, bound by the store's CPU. The gateways first lacked a role in Garage's layout, which lost 4 minutes. |
| The load began before the copy, by a fault of the script | **Eight workers that all start cold under load did not catch up.** Each got about 50 reads a second and copied 17 MB/s, with 10,000 cells to read before its lag could fall. After 80 s they were 80 s behind. |
| Again from the same seed, with no load | 280 MB/s in all, too slow for the time left. The gateways of one lane's four workers were frozen, and only the other lane was loaded. |

That left four workers with 15.1 GB and 5,000 events/s each, with no standbys and the wrong seed. So their files were real, but their codebooks were all new: **no event read a codebook from a disk or the store.**

| | |
|---|---|
| Scores p99, steady for 15 s; in the 25 s of a move | 57 ms; 62 ms, with a worst second of 84 and a max of 122. No floor was run. |
| The move of 1.46 GB | Paced at 25 to 37 MB/s. It had copied 0.57 GB by the kill, and no handoff fell back. |
| A checkpoint, 30 s after the last | 13 to 16 MB |
| The kill | Two takers resumed within 9 s, and the third after 18. Their 190 requests each, nearly all for indexes, took 4 to 8 s of that. |
| The other four sevenths of the victim's bins | They went to the workers with frozen gateways, and waited until the end. 95,197 of 1,792,875 scores had not come, and nothing was checked. |

None of this is a result for S3. It does show that a takeover without a standby goes at the store's rate of small requests, and that a whole cluster which starts cold needs a far faster store, or
its input held back. The script's gateway step was done by hand then, and has not run as it now stands. Next time: a store with several cores to a machine, the load on a trial of one worker first, and twice the time.
