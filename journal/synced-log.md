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
- The synchronous directory is the only one that clearly meets the target. Presumably it spares the indexes' syncs.

## The choice

`flush.messages=1` stays, and **L2 is missed** on a shared disk. The synchronous directory was not tried against a
power cut. It also depends on the file system, and a client cannot see it, whereas Tidewater checks the topics' flush
setting. A store on another disk than the brokers' is the likely way to 50 ms, but was not measured.
