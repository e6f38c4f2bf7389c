# The cheapest synced log

## The problem

By default an acknowledged record is on every in-sync replica's disk (`flush.messages=1`). L2 asks for a scores p99
of 50 ms at 50,000 events/s on four lanes. The first run gave 55 ms, against a floor of 31 ms. Kafka syncs each
partition and its indexes apart, on the leader and then on the followers, and a score makes that trip twice.

## Attempts

`experiments/latency/trial L2 --seconds 10`, one run for each row, with every output checked. Three brokers, the
workers' caches and the checkpoint store shared one ext4 disk of a 32-core VM. Times are in milliseconds.

| Commit | Change | p50 | p99 | Floor p99 | Alerts p99 |
|---|---|---|---|---|---|
| 5aea294 | 4 replica fetchers, 8 I/O threads | 36.1 | 64.5 | 28.0 | 121 |
| 5aea294 | 12 fetchers, 16 I/O threads | 32.4 | 64.3 | 28.7 | 105 |
| 5aea294 | `log.index.interval.bytes` 128 KiB, not 4 | 31.6 | 78.8 | 22.1 | 141 |
| 5aea294 | No checkpoints, to find the cause | 27.6 | 48.9 | 31.7 | 87 |
| 5aea294 | No flush setting, but synchronous data directories (`chattr +S`); Tidewater's consumer | 15.4 | 33.8 | 17.7 | 57 |
| 5ee5067 | Timers' outputs gather for six round trips, so fewer syncs | 31.2 | 63.2 | 30.7 | 103 |
| 3719c4b | Checkpoint files synced every MiB | 29.6 | 55.8 | 37.9 | 107 |
| 3719c4b | The same again | 36.1 | 68.6 | 40.2 | 100 |

- A sparse index helped the floor and hurt the job. Our reasoning: a fetch scans from the last index entry, which is
  a thousand batches back in a partition of frontiers.
- Checkpoints on the brokers' disk cost about 15 ms at p99, in one pair of runs. Syncing them in small steps showed no
  gain, and was taken out.
- The pulse topic was already not synced. Every other topic holds something that recovery relies on.
- The synchronous directory is the only one that clearly meets the target. It spares the indexes' syncs.

## What a sync costs

A script appended 6 KB to files of its own in each of these ways, for 1.2 s each. The disk was the ext4 one, without a
journal, of a shared machine.

| Each append is followed by | One process, ms | 24 processes, ms | Appends a second, of 24 |
|---|--:|--:|--:|
| Nothing, in a file opened as synchronous | 0.30 | 1.37 | 17,400 |
| `fsync` | 0.26 | 1.18 | 20,400 |
| That, and `msync` of two unchanged indexes | 0.38 | 1.59 | 15,000 |
| That, with a new entry in each index, as Kafka has for any batch over 4 KiB | 0.59 | 2.36 | 10,000 |

Counting the batches in one broker's segments during L2 showed something else. Input went in 694 batches a second, but
scores in only 298, on as many partitions. Scores shared their requests with exchange records and windows. A broker
syncs a request's partitions one after another, and answers when the slowest has been replicated.

## Two changes

- Synced topics get an index entry every 32 KiB. Most syncs then find the indexes unchanged, and a fetch scans at most
  about 300 batches of frontiers.
- A sink that only events write to has requests and connections of its own (`Appender.keepApart`). In the next run,
  scores went in 453 batches a second and input in 981. Both runs were pinned to 12 processors of a shared machine.

They were timed only together, with `trial L2 --seconds 20` on the quiet VM at 0a2a7ca:

| Run | p50 | p99 | Floor p99 | Alerts p99 |
|---|---|---|---|---|
| 1 | 24.4 | 51.5 | 26.5 | 102 |
| 2 | 26.8 | 47.9 | 25.0 | 90 |

## The first choice

`flush.messages=1` stays, with both changes. Neither alters what is synced before an acknowledgement. **L2 is on the
line**: met in one run of two, where it was 55 to 69 ms before.

The synchronous directory would meet it with room to spare, but is not the default. It depends on the file system, it
also slows topics that are meant to be `replicated`, and a client cannot see it, whereas Tidewater checks the topics'
flush setting. It was not tried against a power cut.

Not tried: spacing out a checkpoint's writes in time.

## Where a synced append's time goes

With stock clients L2 was still over 100 ms. These runs are on 8-core VMs, with Kafka's own producer, and every output checked.
`experiments/latency/BrokerTimes.java` reads the brokers' own timers. In half of L2, with two workers, two lanes and 25,000 events/s, an append spent
0 ms in the queue, 3 to 4 ms at its leader, and 6 to 13 ms waiting for followers, by the medians. One sync took 1.6 ms, and 13 at p99, where an idle
VM's `fsync` took 0.3. The followers' threads went to sleep about eleven times for each batch. Input and scores were 430 of 600 batches a second.

So the cost is in the many waits of each sync, and not in the small topics. First came single runs of the whole of L2, which starves eight cores:

| VM | Change | One sync, ms | p50 | p99 | Floor p99 |
|---|---|--:|--:|--:|--:|
| 1 | None | | 64 | 145 | 35 |
| 1 | 8 fetchers and I/O threads, not 1 and 4; a longer warm-up | | 20 | 55 | 15 |
| 2 | None | 1.9 | 34 | 87 | 22 |
| 2 | 16 of each, and [rarer fetches and frontiers](requests.md) | 3.2 | 48 | 166 | 20 |
| 2 | That, with the store in memory and so off the brokers' disk | 2.9 | 49 | 573 | 25 |
| 2 | That, with the store on the disk, and the indexes' syncs taken out | 1.0 | 22 | 92 | 17 |

Single runs of half of L2 had a p99 of 63 ms as it was, 84 with rarer fetches and frontiers, and 45 with those and 8 fetchers.

Then half of L2, in turn. The builds with one file synced also had that hour's other changes to the engine.

| Brokers | p50 | p99 | Alerts' p99 | Floor p99 |
|---|--:|--:|--:|--:|
| As they were | 19; 57; 20 | 49; 157; 45 | 98; 234; 81 | 23; 48; 22 |
| 16 fetchers and I/O threads | 21; 26 | 43; 64 | 80; 120 | 20; 29 |
| **One file synced** | 12; 18; 17 | **30; 42; 44** | 54; 75; 77 | 14; 10; 11 |
| Both | 15; 12; 15 | 39; 34; 41 | 72; 61; 72 | 11; 17; 19 |

In the run of 157 ms, 36 s of CPU time were stolen, and in the others at most 4.

- **Kept: one file synced** (`broker.AppendSync`). It halves the floor. Tidewater's own brokers redirect one call in Kafka's append, so that it syncs the
  segment and leaves the recovery point alone. Kafka then treats the indexes as in any unsynced topic. Merely skipping their syncs would have been unsafe: the
  recovery point would pass a full segment whose indexes were never written. The price is a change to a class of Kafka's, which a new version must be checked for.
  We read Kafka 4.4's bytecode for the case of a roll, with no further trial. A new segment's first append takes Kafka's own way, which syncs every segment from the recovery point
  on, and the folder too, since the new segment does not start before that point. Only then is the segment treated as settled.
  A broker refuses to start unless it finds exactly that one call.
- **More threads were a wrong guess,** from the first pair of runs. They were built as the default and taken out again: in turn with the others they gained nothing sure.
- **A disk for the brokers alone** showed no gain in its one run.
- **Group commit** was not built. It would have to hold back Kafka's acknowledgements and high watermark, which is far more than one call.
- **Fewer synced partitions** would save at most the 170 batches of 600, and recovery relies on every one of them.

**Half of L2 is met in six runs of six with one file synced. The whole case has not been run with it, nor a drain.** Other people's Kafka gains nothing.

The whole case was later run twice on an 8-core VM, at 9aa4c56 with standbys: 66.6 and 52.2 ms, against floors of 18 and 24. That is a miss, on a machine that it fills.
A third run failed at its start, on a port that was taken.

### Against power cuts

A VM with three such brokers and the fleet job lost its unsynced writes three times, under load. `experiments/power-cut/Acknowledged.java` noted each
acknowledgement on another disk, for a synced topic with segments of 1 MiB and for an unsynced one.

| After cut | Synced: acknowledged so far | Lost | Seeks astray | Unsynced: acknowledged, and all lost | The job's inputs, all outputs equal |
|---|--:|--:|--:|--:|--:|
| 1 | 217,665 | 0 | 0 | 24,186 | 859,748 |
| 2 | 265,440 | 0 | 0 | 5,309 | 1,045,722 |
| 3 | 289,409 | 0 | 0 | 2,664 | 1,136,577 |

That VM kept new files' names after any sync, and tore no block. So the sync of a new segment's folder is checked only by `AppendSyncTest`, which
records the calls.
