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

## The choice

`flush.messages=1` stays, with both changes. Neither alters what is synced before an acknowledgement. **L2 is on the
line**: met in one run of two, where it was 55 to 69 ms before.

The synchronous directory would meet it with room to spare, but is not the default. It depends on the file system, it
also slows topics that are meant to be `replicated`, and a client cannot see it, whereas Tidewater checks the topics'
flush setting. It was not tried against a power cut.

Not tried: spacing out a checkpoint's writes in time, and a store on another disk than the brokers'.
