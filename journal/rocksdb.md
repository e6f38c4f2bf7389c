# State: per-bin files against RocksDB

## The problem

Our state module is about 5,600 lines that RocksDB might make needless. So RocksDB 11.8.1 was put behind the same
interface and run in the real engine. It is `experiments/rocksdb`, about 1,000 lines on commit 12e9f32:

```
experiments/variant rocksdb T1
experiments/variant rocksdb --plain T1
```

## The rival

- One database for each writer and lane, with keys prefixed by bin. No WAL, no compression, bloom filters in files and
  memtables, hashed data blocks, and direct buffers for reads.
- A clock cache, the memtables and a write-back cache on the heap share the memory budget that our files get.
- A checkpoint is a flush, hard links and an upload of the new SST files, all in the background. Writes stay on the
  heap meanwhile, so the event thread never waits for a flush or a write stall.
- A move or takeover fetches the files that can hold the bins, copies their ranges into new SST files on four threads,
  and ingests those. RocksDB cannot open a file in the store, so the bins wait until all of that is done.

It is excused two things that our files do. A read that misses the cache blocks the event thread, which is cheap here
because every file stayed in the page cache. And it handles no damage, full disk or absent store.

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

Four workers and three brokers, every output verified. Each figure is one run, on a 32-core machine that was badly
overloaded by other work. Load averages at a run's start and end are in brackets.

| Case | Per-bin files | RocksDB |
|---|---|---|
| T1, events per CPU-second | 178,000 (92, 72) | 82,100 (93, 86) |
| T2 at `--scale 0.2`, events per CPU-second | 93,400 (41, 28) | 85,900 (244, 110) |
| F1 at `--scale 0.25`, the victim's longest wait | 7.2 s (62, 150) | 2.0 s (24, 33) |
| The same runs' steady scores p99 | 406 ms | 21 ms |
| F1 at `--scale 0.5`, the victim's longest wait | 2.0 s (232, 104) | not run |

- **With state in memory, our files cost under half as much.**
- **With state beyond the cache, this is a tie**, and RocksDB had the busier machine. The state was six times the
  cache, not the full case's thirty, and so short a run includes much compiling. RocksDB may win the full case while
  its files are in the page cache. Our cold reads pay for a hand-over between threads that its blocking reads do not.
- **The F1 runs cannot be compared**, since only RocksDB's had a fairly calm machine. They do show that RocksDB meets the
  target with 288 MiB on the victim. Each of three successors fetched all 288 MiB to get its 96 MiB, because unmerged
  files span every bin, and served no key for the 0.25 to 0.28 s of fetching and rewriting. In proportion, that would
  be 10 s for 10 GiB from a local store, and less where compaction has split the files by bin.
- **A drain** gave correct output in a trial at `--scale 0.05`, whose times are worthless.
- **Not measured:** L1 and M1 for RocksDB at a useful size, and any case with files beyond the page cache.

## Choice

The per-bin files stay. They win where the measurement is clear. By reasoning, they also suit a takeover of 15 GB, where
RocksDB has to fetch and rewrite everything before the first output, while ours serve reads from the store at once.
The open question is T2, which should be run at full size on a quiet machine under a real memory limit.
