# Events per CPU-second

## The problem

T1 asks for 740,000 events per engine CPU-second, which is 1.35 µs an event, and T2 for 275,000. The first system did
158,000 to 193,000 in T1. **Neither target was reached in the runs below.**

Every figure here comes from a 32-processor AMD EPYC VM that other work kept at a load average of 70 to 400. There the
first system did 117,000, so CPU time itself was inflated, by about half. Two runs of one build could differ by a third.
So shares of a profile say more than totals, and a difference under a tenth says nothing.

`experiments/event-cost` times one worker's share of the work with no broker, from a fetched batch to an outgoing one.
"The harness" below is that, in thread CPU time per event, with the variants running side by side.

## Whole runs

All were verified. Those with shares had async-profiler on. The load is the average as the run ended, or its range.

| Build | Case | Load | Events per CPU-second | Compiler | Collector |
|---|---|---|---|---|---|
| The first system | T1 | 99 | 117,000 | 21% | 14% |
| No leak, prefetching, borrowing | T1 | 149 | 109,000 | 33% | 3% |
| Detours, cheaper compiling | T1-long, with 4 GiB | 74 | 216,000 | 5% | 9% |
| The same | T2-long, 20M events | 82 | 118,000 | 7% | 18% |
| A smaller table of habits, and G1 | T2-long, 20M events | 70 to 190 | 188,000 | 9% | 9% |
| The same with ZGC, and no page cache | T2-long, 14M events | 80 to 230 | 142,000 | 6% | 14% |
| The same, not profiled | T1-long | 96 | **333,000** | | |
| The same | T1 | 400 | 149,000 | | |

"No page cache" is `uncache.py`, which drops the worker's files from it five times a second. That run read 4,775 MiB from
the disk in the measured span, and its readers took 15% of the CPU. The other T2-long runs read nothing. No run had a real
memory limit, and the peers were not run beside these.

## What was tried

**A leak, found by the harness.** It ran out of heap at once. A reader's unused preview cursor pointed at its first
fetch, and each fetch at the next, so no fetched byte was ever freed. That was most of the collector's 14%.

**Prefetching (kept): 3,280 to 2,340 ns.** Half of the harness's time went on cache misses, one after another: an index
slot and a header for each of three cells, and then a codebook's 17 lines. The engine cannot know a job's cell names in
advance, so `Habits` remembers the hashes of the cells that each key read last. For the next 32 records it follows each
link of the chain in a loop of its own, where the loads overlap.

| Variant | Prefetching and reading, as a share |
|---|---|
| **Load every line** | 31% |
| Every second line, leaving the rest to the hardware | 34% |
| Every fourth | 35% |

Groups of 12 records, and loading by a block copy, made no difference that could be seen. The table was first up to
16 MiB for each thread, which took a sixth of T2-long's heap.

**Borrowing (kept): 2,340 to 2,160 ns, and 2,260 to 1,230 bytes allocated.** `Codec.borrow` lets a value be a view of the
input's private copy of a cell. Three copies remain, all within the cache. Changing the cell itself would need an undo
log for inputs that throw (reasoning).

**The codebook's search. A wrong guess.** Folding the distance and the prototype's number into one minimum needs no
array, and a profile showed the search falling from 7% to 5%. It went in, and was slower: the compiler does not vectorise
it. `experiments/codebook-search/InPlaceSearch.java` times the search alone:

| Search | ns |
|---|---|
| Distances in a new array | 211 |
| **In a reused array** | **190** |
| One pass | 390 |
| The Vector API | 52 |

The Vector API would save some 5% of an event. It is an incubator module, which every JVM that loads the job would have
to add, and warn about.

**Fewer calls with unknown targets (kept, since it adds little code): 2,374 to 2,295 ns in one run, 3,130 to 3,179 in another.**
**Sparing a write the lookup that its read had made (not kept):** 2,442 ns, against 2,524 and 2,694 for two builds without
it. Inlining limits, `-UseJumpTables`, AVX2 and allocation prefetching showed nothing either. Compact object headers
save 6% of the allocation, and are on.

**Compiling.** In T1 the optimising compiler used 54 CPU-seconds, and the target allows the whole run 16. Four
workers each compile the same code, where the peers run as one process. Half of a worker's later compiling went on
`Producer.step` and `send`, chiefly in escape analysis of the inlined request. Those classes are no longer inlined. The cases
T1-long and T2-long run as the peers do, in one process, and for 40 million events, for the peers too. T1 and T2 stay as
they were at `baseline`. An ahead-of-time cache was not tried: it holds profiles, but the compiling would remain (reasoning).

**Collectors.** In the harness, ZGC, G1 and Serial took 3,309, 3,221 and 3,144 ns in all at first, and 2,458, 2,566 and
2,213 later. A young generation of 16 MiB, to stay in the cache, gained nothing. With T2-long's heap of 400 MiB, G1 costs half as
much as ZGC. But asked for pauses of 5 ms it gave a median of 6 ms and a p99 of 20 ms, on the busy machine. ZGC at that
heap size could not keep up either: in the run without a page cache, threads stalled 1,176 times, for a median of 7 ms. Tail
latency below saturation comes first, and G1's was not measured, so ZGC stays.

**Detours (kept).** With 3% of events cold, every event was run twice: once as a rehearsal, to start the cold reads, and
once in earnest. Now bins that are not waiting apply their records at once, and only the rest rehearse. Rehearsal fell from
37% of the harness's profile to 7 or 8%. The harness's thread time fell from 6,480 to 5,430 ns with 50 MiB for state, and was
3,580 with 160 MiB.

The simulation catches the removal of three of a detour's four rules, by seed 75. It missed the fourth in 2,500 seeds, that
no checkpoint is taken while a bin is ahead of its cursor, so `DetourTest` checks that.

Cold reads now start once for each duty cycle, 16 to a reader. The readers' share did not clearly fall: 12% before, and
9 to 13% after.

## The limit

No large cost is left in T1-long. This is the profile of the run that gave 216,000:

| | Share |
|---|---|
| Prefetching: about 25 cache lines an event | 13% |
| Reading and writing three cells | 17% |
| The job's own code, the search included | 12% |
| Protobuf | 8% |
| Records in and out, timers, bins and cursors | 13% |
| Kafka's sockets, and the rest of the duty cycle | 11% |
| The collector | 9% |
| Checkpoints and merges | 7% |
| Compiling | 5% |
| Coordinators and their links | 4% |

The processor runs at about 2.6 GHz, so the target is 3,500 cycles an event. Closing the gap would take several changes
of 5% each (reasoning): the Vector API, a Protobuf parser that fills a reused object, timers kept off the heap, and
checkpoints of changed bytes in place of whole cells.

With four workers of 300 MiB, as in T2, each has 50 MiB for state, and its keys' current cells alone take 31 MiB.
They are then written out again and again: flushing and merging took 22% of the harness's time, against 7% with 160 MiB.
Spilling only cells that have gone cold should cure that, and was not built.

## Beside the peers

The target of 740,000 was five times an earlier run of Flink's, 148,000. In turn on one machine, at load averages of 10
to 28, Flink did 365,000 in T1 and 305,000 in T1-long with 24 million events, and Tidewater 336,000 and 301,000 (one run
each, c90adf5). So the gap is wider than the fixed target suggests: we are level with Flink, not five times ahead. We
were wrong to steer by a figure from another run. Flink's job there works on heap arrays in place, with hand-written
serializers and a checkpoint every 10 s; ours goes through typed codecs and generated Protobuf classes, and checkpoints
every 5 s. How much each of those costs was not separated.
