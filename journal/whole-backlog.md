# An event's cost in a whole backlog

## The problem

T1 asks for three times Flink's events per CPU-second. [Tuning in a harness](event-path.md) had not moved `bench T1-long`, so this work began with a profile of every thread in that benchmark.

**The target is still missed. Tidewater does 1.43 times what Flink does,** in one run of both. [Three later runs](timing-0.5.0.md) gave only 0.90 to 1.27 times. The work below gained about 8%, which is within the spread of single runs.

| T1-long on a 32-core machine that ran nothing else, in turn | Events per CPU-second | Its cores waited for the host, s |
|---|--:|--:|
| Before, at 1fc84eb5, with the output unchecked | 290,000; 264,000 | 135; 5 |
| After, at 1efddf33, with every output checked | 300,000; 300,000 | 88; 28 |
| Flink, in the first of those runs, checked | 210,000 | |

Resizing, whole records and a new scheduler also lie between the two commits.

## The budget and the roof

`bench` now prints the first table's figures for any backlog, for the peers too. They are nanoseconds for an event.

| Threads | Tidewater | Flink |
|---|--:|--:|
| Those that read, compute and send | 2,614 | 4,196 |
| Compilers | 158 | 162 |
| Collector | 123 | 113 |
| Checkpoints, every 10 s in both | 141 | 252 |
| Coordinators and all others | 299 | 50 |
| **All** | **3,335** | **4,773** |

A third of Flink's time is 1,590 ns, which leaves the writers 870. So the earlier belief that the trouble lies outside their loop was wrong: the loop alone exceeds the whole target.
This is a writer before the changes, by async-profiler on a busy machine.

| Part | ns |
|---|--:|
| Waiting for memory in the prefetchers | 514 |
| Reading and writing cells | 394 |
| Encoding, numbering and framing output | 291 |
| The window's row | 218 |
| Decoding; the job's search; closings and later stages | 136; 58; 58 |
| Parsing, dispatch and the rest of the job | 417 |
| Kafka's client; the rest of the duty cycle | 227; 235 |

Single-stepping the harness with `experiments/event-cost/steps.c` counted about 11,500 instructions for an event. The largest part, copying arrays, has 550, and the job's search has 380.
The roof is still the hand-written loop's 450 ns. Nearing it means removing two thirds of the instructions from nearly every layer, since no layer dominates.

## Kept

| Change | Gain by itself | How it was compared |
|---|---|---|
| Turns of up to 32,768 events in a backlog, in place of 512 | The loop went from 2,452 to 1,822 ns | Switched every 400 ms within one cluster |
| A small job's coordinators use only the quick compiler | About 330 to 230 ns | Clusters side by side, once |
| ZGC promotes an object that has survived once | The collector took 4 to 6% of the writers' time, in place of 6 to 9% | Separate runs |
| Shorter loops for hashes, names, varints and lists | About 1,000 instructions, and 5% of the harness's time | Processes that shared one processor |
| A lane that has run dry no longer ends its thread's long turns | Not timed | Turns had shrunk a hundredfold in a run's last quarter |
| Fetches of up to 2 MiB in a backlog; more limits on inlining; a page's address and its count of lives in one cache line | Not shown | |
| Padding around the guard's counter | Not timed | One store to it had 1.7% of a worker's samples |

A long turn keeps one lane's 9 MB of codebooks in the processor's cache. Most of that gain only restores what a lane's 24 slices in a row gave before [the scheduler](named-shares.md) interleaved them.
It has a price. The first event of a lane that has been silent for five seconds can wait for a whole duty cycle, about 100 ms at worst, while another lane of its thread is in a backlog.

## Not kept

| Attempt | Result | Code in `experiments/event-cost` |
|---|---|---|
| Parsing and classifying a batch once, and applying it bin by bin | About 10% less in the harness, but 1,905 against 1,822 ns when switched in a cluster | `bin-by-bin.patch` |
| Staying with one lane for 400 ms | 1,922 against 1,924 ns, switched | `lane-affinity.patch`, which also has the switch |
| Fusing: operators as the compiler's constants, inlined almost without limit | 1,239 against 1,291 ns, which two runs of one build also differ by | `constant-operators.patch`, with `-XX:+TrustFinalNonStaticFields` |
| A native prefetch of one cell for each event | 1,832 against 1,874 ns, switched | |
| Prefetching only a large cell's first four lines | 1,966 against 1,874 ns, switched | |
| `sun.misc.Unsafe` for cells | 1,414 against 1,377 ns | |
| A second parser for small records | Not timed. It could not read the later records of large batches | |
| G1 | 15% less in the harness and nothing in clusters, with pauses of 30 to 70 ms | |
| The serial or parallel collector | About 20% less in the harness, but they stop the world | |
| Generational Shenandoah; 64-byte copies; full object headers; a young generation that fits the cache | Nothing | |
| Skipping a guard's first comparison | Not timed. Six tests of shared values failed | |

One row for each key and cells changed in place were again not built. The profile suggests about 5% and 2% of the whole for them.
A backlog's checkpoints stay 10 s apart: replaying takes as long as running there, and Flink has the same interval.

The samples for `top` took 1.2 to 1.5% of a worker in two profiles. The guard of shared values still takes at least 8% of the harness.

## What misled us

- **CPU time is elastic here.** One build took 700 and 1,600 ns within one run of the harness, probably as its core's other hardware thread came and went.
  Only variants that are switched within one process, or that share a processor, can be compared.
- **The harness has one thread and no brokers.** Bin by bin was merged on its word, and taken out again.
- **A first version of the faster lists made them slower,** since it undid the zigzag in a second pass through a lambda. `HarnessesTest` caught the allocation. Its limits are now 970 bytes and 2.005 lookups.
- One more run of the harness allocated 3,000 bytes for an event. That is still untraced.
