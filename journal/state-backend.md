# State: cells in pages, runs in shards

## The problem

A fleet event reads and writes three cells, of 8, 50 and 1,040 bytes, and the target leaves it 1.3 µs of CPU in all.
A bin may be larger than memory, a writer may hold 33,000 empty ones, and nothing may hold the event thread for more
than about a millisecond.

## Choices

These are reasoning. Only the chosen side was built.

- **One index and one set of pages for each writer**, not for each bin, so an empty bin is a few small objects. The
  index splits one 64 KiB page at a time and never rehashes as a whole.
- **Pages filled in order and cleaned oldest first**, not size classes, whose memory stays with sizes that the job
  has stopped using. A write of the same size goes in place.
- **A checkpoint raises the bin's epoch**, which takes constant time. A cell is copied only if it is written while
  the flush is still running. A log that freezes its old pages would copy each cell once for every checkpoint.
- **Shards of about 16 MiB, merged alone.** A manifest may name only files of its own checkpoint or its base, so a
  merge's output goes up with the next checkpoint. Merging a 10 GB bin whole would put 10 GB into one checkpoint, and
  its index would have to be read before the first cold cell.
- **Flush to the local disk, then upload.** It writes twice, but memory is freed while the store is away.

## Measurements

`StateBenchmark`, among the `state` module's tests: one writer, 32 bins, uneven keys, a checkpoint to a directory
every 5 s, every read checked. CPU includes making keys and checking. The machine was a 32-core AMD EPYC VM that was
busy with other builds (load average 11 to 20), so the figures are rough. All files stayed in the page cache.

| State, memory | Events/s | CPU ns/event, process | of which event thread | Upkeep step, p99.9 and max |
|---|---|---|---|---|
| 6 MB, 1 GiB | 2.6M, 3.2M, 3.3M | 402, 338, 313 | 380, 314, 298 | 1 to 4 µs; 1.2 to 7.8 ms |
| 315 MB, 1 GiB | 0.72M, 0.78M, 1.09M, 1.14M | 1,790, 1,692, 1,125, 1,020 | 1,376, 1,255, 914, 875 | 2 to 6 µs; 0.2 to 1.2 ms |
| 315 MB, 60 MiB (11% of events cold) | 233k, 259k, 287k, 331k | 9,473, 9,698, 7,349, 7,895 | 3,008, 2,841, 2,566, 2,603 | 0.5 ms; 8 to 16 ms |

**The budget is not met with realistic state.** The instructions cost about 300 ns. The rest of the event thread's
time comes with the size of the state, and a profile puts half of it in the index lookup: two dependent cache misses
for each cell, one after another. The next thing to try is overlapping them, by touching the index slots and cells
of the next few events ahead of time. That needs the engine to guess their cell keys.

The longest upkeep steps are wall time on a busy machine. Their cause was not established. With ZGC, batched direct reads
and [spills of cold cells only](beyond-memory.md), the last row's set-up at 100,000 events/s had a p99.9 of 0.5 ms, and
longest steps of 0.9 and 1.1 ms, in two runs of 8 s.

## A wrong guess: cold reads in bursts

With state at five times memory, waking reader threads looked like the main cost. A second version queued reads
until the next duty cycle, gave 64 to a reader in place of 4, and woke the event thread once for each burst. Side by
side:

| | Events/s | CPU ns/event |
|---|---|---|
| Start each read at once (kept) | 259k, 331k | 9,698, 7,895 |
| Bursts | 181k, 212k | 9,917, 8,413 |

It saved no CPU and made the event thread wait longer. In a run of the burst version, the event thread took 48% of
the CPU outside the compiler, readers 25%, and flushing, merging and uploading together 26%.
