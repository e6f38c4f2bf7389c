# Events per CPU-second

## The problem

T1 asks for five times Flink's events per engine CPU-second. That was written down as 740,000, which is 1.35 µs an event,
from an earlier run of Flink's. The first system did 158,000 to 193,000. After a first round of tuning it did 336,000
beside Flink's 365,000 on one machine, and 153,000 beside 248,000 counting the brokers (one run each, c90adf5). We had
been wrong to steer by a figure from another run. **Five times Flink was not reached.**

After the second round, on a quiet 32-core AMD EPYC VM, with `./tidewater bench T1 --peers` at cb99759 and the data in
memory. All runs were verified. Figures are thousands of events per CPU-second.

| | Engine | With the brokers | Engine, from its launch |
|---|---|---|---|
| Tidewater before (df4e324) | 229 | 112 | 109 |
| **Tidewater** | **405, 447, 359** | 211, 219, 183 | 154, 168, 151 |
| Flink, heap | 258, 247, 266 | 177, 175, 181 | 186, 173, 185 |
| Kafka Streams, memory | 108, 110, 103 | 41, 42, 37 | 93, 94, 88 |
| Tidewater, T1-long | 437 | 249 | 352 |

By the medians that is 1.8 times what it was, 1.6 times Flink, and 1.2 times with the brokers. Counted from launch, Flink
is still ahead, with one JVM to start against our six. This machine is slower than the one below, for Flink too, so
compare figures only within a table.

## How the rest was measured

On a shared 32-processor AMD EPYC VM with no performance counters. The first round ran at load averages of 70 to 400,
which inflated CPU time by about half. The second was pinned to eight processors, at load averages of 4 to 26. Its whole
runs read each thread's CPU time from `/proc`, and most left out the check of the outputs. Two of one build could differ
by a fifth.

*The harness* is `experiments/event-cost`: one worker's share of T1 with no broker, from a fetched batch to an outgoing
one, in thread CPU time per event. Builds that take turns in one JVM differ by up to 50 ns for no reason. Variants inside
one build, *switched* every 25,000 events, agree to about 15 ns.

## First round: 3,280 to 2,160 ns in the harness, on the busy machine

| Attempt | Result |
|---|---|
| A leak: an unused preview cursor kept every fetch alive | Found when the harness ran out of heap. Most of the collector's 14% |
| Prefetching each key's usual cells (`Habits`) | 3,280 to 2,340 ns. Loading every second or fourth line was worse |
| `Codec.borrow` | To 2,160 ns, and from 2,260 to 1,230 bytes allocated |
| The search in one pass, with no array | **A wrong guess.** A profile showed it falling from 7% to 5%, but alone it took 390 ns against 190: it is not vectorised |
| Not inlining the Kafka client | It had taken half of a worker's later compiling |
| Detours, with 3% of events cold | Rehearsal fell from 37% of the profile to 8%, and the thread's time from 6,480 to 5,430 ns |

T2-long went from 118,000 to 142,000 with ZGC and no page cache (`uncache.py`), and to 188,000 with G1, all with no real
limit on memory. [State beyond memory](beyond-memory.md) has the work under one.

The simulation catches the removal of three of a detour's four rules, by seed 75. It missed the fourth in 2,500 seeds, that
no checkpoint is taken while a bin is ahead of its cursor, so `DetourTest` checks that.

## Second round: the event's path, 1,460 to 1,100 ns

The plan was no allocation, no copy and few cache misses. **The first two were wrong guesses.** With a young generation of
1 MiB, which stays in the cache, the harness took 1,064 ns against 1,076 with 100 MiB. And see "cells changed in place".

### Kept

Taking turns, the build before took 1,584 ns, with the first change 1,489, and with all three 1,281.

**Habits hold places, not hashes.** A read compares its name with the cell that the same read found last time, and needs
no hash and no index. A write to the cell just read needs no name. A place is stamped with how often its page has been
freed, since a stale one could point into a value that merely looks like a cell. That gives most of what putting a key's
cells side by side would, and changes no file.

**The Vector API.** Alone the search takes 36 ns against 149, and in the harness 110 to 125 ns less. Workers get the module,
for one line in their logs. Any other JVM runs the plain search, so `verify` checks one against the other.

It has two traps. Until it is optimised a search takes 70 to 130 µs, which cost a new JVM 330 ms, and 145 ms with a lower
threshold. But the first version, compiled that early, stayed at 470 or 3,600 ns a search, and with the compiler's speculation
switched off it halved T1. It called methods on vectors that its loops carry, whose class is known only from a profile.
With every call made on a fresh vector it takes 28 ns, however early it is compiled.

**Protobuf into records.** Reading one `Telemetry`, in a loop over 8,192:

| Reader | ns |
|---|--:|
| The generated parser | 133 |
| `CodedInputStream` by hand | 94 |
| QuickBuffers' reader by hand | 65 |
| A record, by a table of tags, reading each varint with no branch | 106 |
| The same, with a branch for varints of two bytes | 92 |
| **A record, by method handles that expect the fields in order** | **80** |

QuickBuffers' generator could not be had, and a second parser would have to refuse exactly what the first does. The record's
codec hands all that is unusual to the generated parser instead. Writing takes 30 to 35 ns either way.

### Not kept

| Attempt | Gain, ns | |
|---|--:|---|
| Cells changed in place: at most, two of the three copies of 1 KiB left out | 24 to 36 | Switched. Too little for a new API and an undo log |
| Applying a backlog bin by bin, 14,000 records at a time | 110 | Input sorted beforehand (`-Dgrouped`), so without the cost of sorting |
| The same, 28,000 and 100,000 at a time | 130 and 210 | A reader holds about 28,000. It needs few keys in a lane, and timers that fire ahead of the cursor |
| Short copies by words, entries compared as words, and states found with no loop, together | 18 | Switched |
| No digest of the output; no decoded key; no position header | 15; 28; 33 | Switched. These are ceilings: each is needed |
| Prefetching 8, 32 or 64 keys at a time, not 16 | -18 to 9 | Switched |
| Prefetching headers ahead of values, line by line across cells, or half of each cell | None | |
| More inlining, no strip mining of loops, AVX2, huge pages for code | None | |

## Second round: the whole run

At first the event's path was only half of T1. The compilers took 27%, Kafka's sockets 8%, and reports with the
coordinators' work on them 6%.

| Build, in T1 | Events per CPU-second | With the brokers | Compilers, ns an event |
|---|--:|--:|--:|
| Before | 300,000 | 151,000 | About 890 |
| The path above, and strides | 387,000 | 232,000 | 640 |
| Optimising later | 418,000 to 541,000 | 231,000 to 303,000 | 170 to 330 |
| Rarer reports and checkpoints in a backlog | 529,000 and 654,000 | 314,000 and 386,000 | 160 to 230 |

**Strides (kept).** While all of a writer's input is over a second old, a duty cycle lasts up to 30 ms, not 2. Sockets fell
to 4%, and the brokers' CPU from 3.3 to 1.7 µs an event. Frontier reports then go every 200 ms. One fresh lane turns
all of this off, so a takeover does not delay the keys that the writer had.

**Checkpoints every 10 s in a backlog (kept),** as Flink's are in this case. In T1-long they fell from 153 to 52 ns an
event, in one run each, though the state module changed in between. **This flatters T1:** its measured span is now only 3 or 4 s, and can lie between two checkpoints, as it
did in the last row. T1-long is the fairer figure.

**Optimising later (kept).** Four workers and two coordinators each optimised Jackson, Netty and Kafka's client, which run
a few hundred times a second. The thresholds are now ten times the usual, but not for `core.bin`, whose timers must be fast
in their first crowd. What remains is mostly recompiling: the first exchange record and the first timer each take branches
that the compiler had left out.

We suspected these thresholds of costing latency, and ran both on VMs of eight cores, which L1 at half its size starves.
Over nine machines the median p99 was 60 ms with them and 121 ms without, and they won on six. In M1-add, on six, the
median ratio of a move's p99 to the steady one was 1.57 with them and 1.72 without.

| Also tried, in T1 | Events per CPU-second | Beside |
|---|--:|--:|
| No branches left out (`PerMethodTrapLimit=0`) | 342,000 | 387,000 |
| The same, optimising later and inlining less | 379,000 | 450,000 |
| Seventeen seams that are never inlined | 502,000 | 489,000 |
| An ahead-of-time cache, trained on the fleet job | 573,000; the optimising compiler's time was the same | 529,000 |
| G1; Shenandoah; Parallel, all with huge pages | 394,000; 405,000; 534,000 | ZGC's 481,000 |

Only Parallel may be cheaper than ZGC, and it stops the world. In the first round G1, asked for pauses of 5 ms, gave a p99
of 20 ms on the busy machine. Tail latency comes first, so ZGC stays, except on
[small heaps](beyond-memory.md).

## The limit

The last profile of T1-long, at 1,740 ns an event:

| | Share |
|---|--:|
| Reading and writing three cells, with the misses that no habit foresaw | 25% |
| Prefetching: about 23 cache lines an event | 14% |
| The job's code and the calls between operators; the search | 12%; 1% |
| Cursors, and parsing Kafka's records | 9% |
| Protobuf | 9% |
| Numbering and batching the output | 8% |
| Kafka's sockets | 4% |
| Timers and the later stages | 4% |
| The collector; the compilers; checkpoints | 4%; 4%; 3% |
| The rest of the duty cycle | 3% |

Five times Flink's 365,000 on the shared machine leaves 550 ns for everything. Two costs stand in the way.

- **Memory.** Each event must read a codebook that is in no cache. Without the codebook the harness takes 450 ns less, but
  only 150 less when all codebooks fit in the cache. So the wait is 300 ns. Java has no prefetch instruction, and a load
  that misses stops the processor, so that wait overlaps with other misses but not with work.
- **Instructions.** With 24 vehicles, and so no misses, an event still took 830 ns, in thousands of instructions with no
  hot spot. A job that returns at once takes 250 ns, for Kafka's record, the key and Protobuf. No one step that was left
  out saved more than the 105 ns of the whole append.

Going further would take code generated for each job, with no operators, codecs or buffers between its steps, and a native
prefetch (reasoning). Memory and the empty job already add up to 550 ns, so even that would not give five times.

## Level with Flink on an 8-core VM

At 9aa4c56, `bench T1 --peer flink` gave 141,000, 151,000 and 158,000 events for each CPU-second, and Flink 136,000, 164,000 and 181,000, in turn. Both are far below their figures on
32 cores, and our lead is gone. The cause was not traced. Four JVMs are still compiling in so short a run, and a fresh page costs about 18 µs on these VMs, which Flink pays
before it is timed. A slower engine is not ruled out. T2 did not fit the VM's disk.

T1 was then run on 32 cores, in turn: 256,000, 391,000 and 249,000 at be7413a, and 351,000, 262,000 and 348,000 at c627163, with every output right. The slow
runs were mostly those whose processors waited for the host. So 0.3.0 shows no loss against 0.2.0, but a loss of a tenth could hide in that spread.
