# Blocks, links and sweeps

## The problem

In T1-long, 0.6.0 handled 1.0 to 1.7 times Flink's events for each CPU-second, where the aim is three times. The writers took three quarters
of the engine's time. Single-stepping 384 events (`experiments/event-cost/steps.c`) counted 10,800 instructions an event, and no layer had more than a sixth:

- Every record was parsed twice, once to prefetch its key's state and once to apply it.
- `Cursor` and `BinRunner` handed each record back and forth to ask what it is, and `core.bin` imported losses, bridges, resizes and savepoints.
- All operators of a process shared the call sites of a few lambdas, so the compiler knew no function or codec.
- About a quarter of the time went to loading state, since a key's cells had left the processor's cache by its next event.

## What was built

| Step | What it is |
|---|---|
| The door | `core.input` classifies a record once, for the cursor and for all that look ahead. `core.bin` only computes, which `ArchitectureTest` enforces. Doubted output is a wrapper round a channel of the `Outlet`. |
| Links | Each operator is a hidden copy of a pattern class, with the job's functions, states and codecs as constants. They run every call of job code, on a `Frame`. |
| Blocks | A source's next 128 records are classified into an array of numbers. It serves the prefetcher, and the plain events that share a stamp go from it straight to their bins. |
| Sweeps | In a backlog up to 28,000 records are sorted by bin, and each bin runs ahead of the cursor under a detour's rules. |
| Fewer instructions | A foreseen cell is compared with its name in parts, a sweep counts by bin and loads a bin's windows in a row, and `CompilerAdvice` cuts the path into methods. |

Each event is still a guarded call and a commit of its own, by the same code whether it goes alone, in a block or in a sweep. So a call that hangs is named as before
(`BlocksTest`), and the samples for `top` include all events. A record that is not plain, or whose job reads envelopes, goes alone.
The simulator draws slices of 1, 3, 20 or 512 items, from which the sizes of blocks and sweeps follow.

## What each step gained

The harness of `experiments/event-cost` ran the builds in turn on one thread, four times, with the final compiler flags and the same vector search in all.
Every build gave the same digest of all its output. Figures are median ns an event. The first three runs are from an EPYC host, beside the whole runs below, and the last from a busy Xeon.

| Build, with all above it | First | Second | Third | Fourth | Its own gain, median |
|---|--:|--:|--:|--:|--:|
| 0.6.0's path | 1,717 | 1,902 | 1,464 | 1,588 | |
| The door | 1,630 | 1,567 | 1,487 | 1,558 | 3% |
| Links | 1,571 | 1,404 | 1,390 | 1,569 | 5% |
| Blocks | 1,370 | 1,363 | 1,306 | 1,425 | 8% |
| Sweeps | 1,323 | 1,272 | 1,189 | 1,258 | 8% |
| Fewer instructions | 1,149 | 1,159 | 1,059 | 1,117 | 11% |

The door's gain is within the noise. The parts of the last row were not timed one by one.

## Whole runs

`./tidewater bench T1-long` ran for 0.6.0, this path and Flink at the same time, each on ten processors of one 32-processor host, which they took in rotation.
Every output of both Tidewaters was checked, and Flink's were not. The new build also has the release's other changes up to a2cc8f1f, such as the mended vector search.

| Thousands of events for each CPU-second | First | Second | Third |
|---|--:|--:|--:|
| 0.6.0 | 290 | 304 | 339 |
| This path | 410 | 426 | 494 |
| Flink | 166 | 107 | 125 |
| The writers' ns an event, before and after | 2,562; 1,753 | 2,742; 1,879 | 2,426; 1,548 |

That is 1.41, 1.41 and 1.46 times 0.6.0. **The ratios to Flink, 2.5 to 4.0, prove nothing.** Flink has had 260 to 298 with a host to itself, and in two of these runs its
producer's thread took 3,400 ns an event, against 612 and 1,011 in two others. We did not trace that. From 0.6.0's earlier ratios, expect 1.4 to 2.0 times Flink on a quiet host.
Paced loads, state beyond memory and bridges were not timed.

The simulator's usual runs are seldom in a backlog: 80 seeds swept 285 of 200,000 events. So `sim/shrink` now sweeps at every chance, and 200 seeds swept 15,500 events with no failure.

## What failed, and wrong guesses

**Silent output cannot be a wrapper round the outlet.** A resized job's silent output gets no ordinal and is part of no digest, so it has to be dropped before it is numbered. It is an `OutputFilter`.

**The frame alone is not the gain.** We expected the old step to cost little once its operators were constants, and so kept its structure. The first
whole run, with links, blocks and sweeps, gained only 11% (3,990 to 3,562 ns). A prototype's writers took 1,412 ns beside our 2,217.

**Compiling `core.bin` early did harm.** That flag was there for crowds of timers. With it, the event's small methods were compiled first, and were then too large to be inlined:
505 bytes an event in place of 329, and in one pair of runs a tenth more instructions. It now names only the timers' classes and the links that encode output. Closings were not timed with the shorter list.

**Forcing more inlining did harm too.** With a cell's write inlined, the job's own method passed the compiler's limit on nodes, and its context and results were allocated: 504 bytes in place of 360.
`HarnessesTest` now holds an event's allocation under the optimising compiler. With `-Xbatch` it gave the same count to the byte in separate runs.

## Beside Flink, with no neighbours

`./tidewater bench T1-long --peer flink` ran three times on a 32-processor EPYC machine that ran nothing else, with its files in memory. Every output of Tidewater and every score of Flink was checked.
The build was 1949925c's event path, with [compiler flags](quiet-writers.md#what-was-tried) that were then dropped, and that cost about 45 ns an event.

| | First | Second | Third |
|---|--:|--:|--:|
| Tidewater, thousands of events for each CPU-second | 400 | 429 | 403 |
| Flink | 217 | 261 | 281 |
| **The ratio** | **1.84** | **1.64** | **1.43** |
| Tidewater's ns an event | 2,503 | 2,330 | 2,481 |
| Of those, the writers | 1,842 | 1,667 | 1,749 |
| Compilers | 186 | 179 | 192 |
| Coordinators, about | 180 | 160 | 160 |
| The collector | 94 | 86 | 112 |
| Checkpoints | 64 | 105 | 118 |
| Processors waited for the host, s | 66 | 14 | 18 |

**Twice Flink is missed in every run.** Against its 260,000, that takes 1,920 ns an event, and three times takes 1,280, which is less than the writers alone.

These further attempts on it gained little or nothing:

| Attempt | Result |
|---|---|
| A sweep loads each key's state once | Kept: 1,848 → 1,816, 1,510 → 1,474 and 1,722 → 1,630 ns in the harness |
| Huge pages for ZGC's heap | 2,242 and 2,203 ns, beside 2,134 and 2,147 |
| G1 with huge pages | 2,181 ns, beside 2,134. The prototype's gain from it did not recur. |
| Optimising three times later still | 2,029 ns beside 2,147, of which the compiler saved 20. It would [cost a quiet writer](quiet-writers.md) more. |

The last three are unchecked runs with one broker, four side by side, whose places on the host differed by about 5%.

## What stands in the way of three times

A prototype with a second, specialised path for plain events is still faster. It falls back on the old path for all else, so it has the logic twice, and cannot name a call that hangs.
One profile of both, in turn on one thread, shows where (ns an event, of 1,373 and 1,062):

| Layer | Ours | Prototype | What it does differently |
|---|--:|--:|---|
| Numbering and framing output | 150 | 100 | It frames a block's outputs in one loop, past `Holding.accept` and `Outlet.send`. |
| Reading and writing cells | 194 | 145 | It checks a block's cells in one loop, by a hint for each declared state. |
| Beginning and ending a call | 80 | 20 | It has no limits, samples or suspects to prepare. |
| Parsing | 53 | 15 | It has a second parser, for records without headers. |
| Finding the window's row | 42 | 20 | A hint leads to the row. |

Framing by block and hints were not built. In a later profile, the steps that framing by block would skip were under 4% of the loop, before the cost of keeping a block's outputs. Finding rows and foreseen cells was about 4% too.
That profile of T1-long's writers is flat:

| Part of the writers | % |
|---|--:|
| The job's calls: decoding, cells, its own code, the window's row and encoding | 35 |
| Loading records, cells and rows ahead, which waits for memory | 15 |
| Committing, numbering and framing | 15 |
| Kafka's client and the kernel | 9 |
| Parsing, sorting and beginning calls | 9 |
| Closings and later stages | 6 |
| Upkeep, and all else | 11 |

No part is large enough. All that the prototype does better comes to about an eighth of an event, and compilers and coordinators to another seventh. Twice Flink needs most of both.
Three times needs another way to hold state, since each event now copies a cell of 1 KiB three times, and many first wait for it to come from memory.
The default partitioning and closings have [an entry of their own](agendas-in-blocks.md).
