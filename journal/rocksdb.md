# State: per-bin files against RocksDB

## The problem

Our state module is some 6,000 lines that RocksDB might make needless. So RocksDB 11.8.1 was put behind the same
interface and run in the real engine. It is `experiments/rocksdb`, about 1,000 lines on commit 384eaf1:

```
experiments/variant rocksdb T1
experiments/variant rocksdb --plain T1
```

## The rival

- One database for each writer and lane, with keys prefixed by bin. No WAL, no compression, bloom filters in files and
  memtables, hashed data blocks, and direct buffers for reads.
- A clock cache and the memtables get three quarters of our cache's memory, and a write-back cache up to a third of
  the heap. Under a memory limit it uses direct I/O.
- A checkpoint is a flush, hard links and an upload of the new SST files, all in the background. Writes stay on the
  heap meanwhile, so the event thread never waits for a flush or a write stall.
- A move or takeover fetches the files that can hold the bins, copies their ranges into new SST files on four threads,
  and ingests those. RocksDB cannot open a file in the store, so the bins wait until all of that is done.

It is excused two things that our files do. A read that misses the cache blocks the event thread, which is cheap
while the files are in the page cache. And it handles no damage, full disk or absent store.

## Tuning

T1 at `--scale 0.4`, one run each, on commit c20c9ca, at load averages of 76 to 104 on 32 cores:

| | Events per CPU-second |
|---|---|
| Each write goes to RocksDB (`-Drocks.through=true`) | 29,500 |
| Write-back cache, universal compaction (kept) | 79,300 |
| Write-back cache, levelled compaction (`-Drocks.compaction=LEVEL`) | 79,100 |

The largest gain came from keeping writes away from RocksDB: a vehicle rewrites the same three cells many times between
checkpoints. In a profile of that version, start-up included, RocksDB's reads took 13% of the event threads' time and
the write-back cache 30%, mostly in `HashMap` lookups. A better cache would help, but it would be our own cell table again.

## Measurements

Three alternating runs of `T1-long,M1,F1 --scale 0.2 --seconds 5`, every output verified. Brokers, load and workers shared
six processors of a busy machine, so latencies are several times their usual size, and only large differences count.

| | Per-bin files | RocksDB |
|---|---|---|
| T1-long, events per CPU-second | **551,000, 562,000, 634,000** | 419,000, 362,000, 374,000 |
| T2-long with no limit on the page cache (below), the same | **220,000, 220,000, 226,000** | 58,000, 56,000, 59,000 |
| M1, steady scores p99, ms | 29, 77, 34 | 43, 43, 26 |
| M1, p99 with the move, ms | **34, 36, 37** | 41, 44, 45 |
| M1, max, ms | 104, 85, 66 | 113, 132, 107 |
| M1, the drain, s | 4.7, 3.4, 3.9 | 4.8, 3.6, 4.4 |
| F1, the victim's longest wait, s | 1.9, 2.3, 2.1 | 2.2, 2.4, 2.2 |
| F1, other keys' p99, ms | **61, 63, 60** | 120, 79, 105 |

- **With state in memory, ours does half as much again.** The rival's write-back cache holds all of this small
  working set, so RocksDB itself is hardly asked.
- **With state beyond the cache, ours does nearly four times as much.** That is `T2-long --scale 0.125 --state 3g
  --vehicles 50000 --worker-memory 600m --limit-memory false`, where no read reaches the disk. An earlier single run, with
  the rival on a far busier machine, had suggested a tie.
- **The steady tail, the drain's time and recovery are ties** at 200 MiB a worker. RocksDB must fetch and rewrite a bin
  before its first output, which took 0.25 to 0.28 s for 288 MiB in an earlier run, and grows with the state (reasoning).
- **Under a real memory limit the rival gave no result.** In three tries of T2-long, at 600 and 1,200 MiB, it stopped in
  the prefill: once its process ended, and twice it made no more progress. In the one that was watched, it had filled its
  limit. That is our fitting of it, not a verdict on RocksDB: Flink's [ran there](beyond-memory.md), at a quarter of our
  rate. Ours did 172,000 at 600 MiB and 217,000 at 1,200.

## Choice

The per-bin files stay. RocksDB won none of these clearly, and lost on cost and on the tail during moves and takeovers.
