# State beyond memory, under a real limit

## The problem

Users hold 15 GB a worker on machines of 4 GiB, so most state is cold. T2 was meant to show that, but nothing limited
the page cache, and its runs read nothing from the disk. `bench` now puts each worker in a control group of its
`worker-memory`. In the first such run the kernel killed the worker after 600,000 events.

Unless they say *quiet*, figures come from six processors of a shared 32-core VM, whose one disk others used too, and
each is one run with every output checked. Two runs of one build can differ by a fifth, and the engine got faster in
other ways meanwhile. *Half size* is `T2-long --scale 0.3 --state 3g --vehicles 50000 --worker-memory 600m`.

## Staying within the limit

| Attempt | Result |
|---|---|
| As released: 150 MiB for the JVM | Killed at 600 MiB. With no limit and a profiler, it peaked at 657. |
| Direct I/O, a reserve for each thread, and trimming the C library's heap | Killed again. |
| Pooled I/O buffers, and writers that give way while the shared budget is overdrawn | Ran. The two were not tried apart. |
| The same at 1,400 MiB, with ZGC | Killed: 166 MiB beside heap and cache, with 168 reserved. |
| A reserve for ZGC's tables | Ran at 1,400 MiB. Killed at 4 GiB on the quiet 32-core machine, with about 295 MiB beside heap and cache. Here the same worker had 143, and the cause was not found. |
| **`MemoryWatch`: measure the process ten times a second, and shrink the cache** | No worker killed since, at 300 MiB to 4 GiB. Not repeated on the 32-core machine. |

It was wrong to look for the right constant three times. Runs' indexes were also counted twice, on the heap and against
the cache, which protected nothing.

## Reading and writing

Processor time for a random read of a 2 GiB file, from a C program held to 100 MiB:

| | µs |
|---|---|
| Through the page cache, 16 threads | 20, 24 |
| `posix_fadvise` for 16 or 64 reads, and then the reads | 11, 10 |
| Direct, 16 or 64 threads | 13, 13 |
| **Direct, 16 or 64 in one `io_submit`** | **4.9, 3.7** |

Writing cost 0.28 ns a byte through the page cache, and 0.10 to 0.20 directly. `io_uring` was not tried, since
containers commonly forbid it. Direct I/O everywhere would send short-lived files to a disk that brokers sync, where
memory is plentiful (reasoning). So files use the page cache up to half of the memory that the worker leaves free.

Half size did 212,000 events per CPU-second with no limit and no disk reads, and 145,000 under the limit, reading
6.5 GiB. In a later profile, cold reads took 9% of the time, uploads 6%, merges 3% and flushes 3%.

## Spilling only what has gone cold

A spill used to freeze whole bins. Now the cleaner moves changed cells that it finds unused into pages of their own, and
only those are written. `T2 --scale 0.5 --workers 2`, in its measured span:

| | Memory | Written | Events per CPU-second |
|---|---|---|---|
| Whole bins | 300 MiB, page cache unlimited | 6,783 MiB | 103,000 |
| Cold cells | 330 MiB, page cache unlimited | 2,547 MiB | 148,000 |
| Cold cells | 300 MiB, limited | 4,305 MiB | 105,000 |

Spills are now smaller, so there are more runs to merge. What is still written is several times what the events changed.
Much of it should be the prefill's merges and uploads, which fall into the span (reasoning).

## The collector

`T2-long --scale 0.3 --state 4g --vehicles 100000` has a heap of 400 MiB. With ZGC it did 186,000 and 207,000, and the
first stalled 697 times. With G1 and regions of 4 MiB it did 283,000. So ZGC now needs 128 MiB a thread and 128 more, up
to 512.

## Beside the peers

The peers had to be fitted into 1,200 MiB. With small memtables, both did 23,000 to 24,000. Updates in place and direct
I/O took Flink to 54,000. Direct I/O alone left Kafka Streams at 24,000; it was not run with updates in place. Those runs
had only 1 or 2 GiB of state. With 6 GiB Flink was killed once, and now has a smaller cache.

| `T2-long --scale 0.1 --state 6g --vehicles 100000 --peer flink` | Events per CPU-second | Read | Written |
|---|---|---|---|
| Tidewater | 217,000 | 2,446 MiB | 2,515 MiB |
| Flink, RocksDB | 51,400 | 4,182 MiB | 3,373 MiB |

That is 4.2 times, on a tenth of the backlog, so **five times is not shown**. Tidewater did 236,000 on an eighth.
T2 itself, with four workers of 300 MiB, did 80,600 on the quiet machine, and read 10,663 MiB. Each has under 50 MiB for
state, of which its keys' current cells take 31, and each compiles the same code: 23% of a profile at half size.

## Small workers

Beside its heap of 100 MiB and its cache, a worker of 300 MiB holds about 100 MiB: 35 of classes, 19 of compiled code,
and the rest in smaller parts. The C library kept 24 MiB more that the compiler had freed, and is now trimmed each second.
On the quiet machine, four such workers under the limit served 50,000 events/s from 6 GiB of state with a p99 of 26 ms,
against a floor of 7.8. For nine seconds after the prefill it reached 1.9 s. The largest peak was 311 MiB resident, of which
about 26 are libraries that all workers share. Two, with `MemoryWatch` and 1 GiB each, peaked at 309 MiB here, and had a
p99 of 35 ms at 10,000 events/s.

## A takeover

`F1-10g --rate 25000 --seconds 10` with less state. The figure is the victim's longest wait, of which detection is 1.8
to 2.1 s. The whole case has not given a result.

| | Victim's state, and memory | Wait |
|---|---|---|
| Each cold cell read from the store | 3.5 GiB, 1,400 MiB | 3.2 s |
| `Preload`: the newest runs straight into memory, beside the copy | The same | 6.8 s, profiled, on a saturated disk |
| The copy starts after it, and it answers reads that are waiting | The same | 2.9 s |
| The same | 4.5 GiB, 1,800 MiB | 6.6 s |
| Parallel preloading, and a copy that yields to the replay's reads | The same | 4.8 s, and 274 ms for other keys |

**So 3 s is missed at this size**, though p99 was under 50 ms again within 10 s. In the runs of 6.8 and 6.6 s, output
resumed about when the copy should have ended, so the replay's reads were probably queuing behind it.

Three faults in this came to light later. `RestoreTest` fails on each without its fix.

| Fault | Found by | Fix |
|---|---|---|
| The restoring thread started the preload, and raced with the event thread over its queue. A worker stopped with `NoSuchElementException`. By reasoning, a newer run could also have been skipped, and an older value loaded. | Restarting a local cluster on the first release's data. The simulation has one thread, and cannot see it. | Only the event thread touches the queue. |
| Reads wait for a small copy, which on a full disk never ends. | Reading | Reads go to the store while any background work is in trouble. |
| A small copy, and so its reads, queued behind the whole of a large one. | Reading | It goes to the front. |

## Not built

Checkpoints of changed bytes in place of whole cells. A cold read would then need a cell's base and its changes, and
flushing, merging and uploading together take 12% under the limit (reasoning).
