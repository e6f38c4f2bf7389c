# How a codebook is laid out

**Problem.** Every fleet event searches 64 prototypes of 8 signals, and the aim is about 1.3 microseconds of CPU for
the whole event. The Vector API is still an incubator module, so the search began as a loop that the JIT vectorises by
itself, and such a loop is still the fallback.

**Options.** `experiments/codebook-search/CodebookSearch.java` times each search with the 1 KiB copy that decoding
makes. These are thread CPU times, the median and range of nine rounds in one process, on a shared AMD EPYC with AVX-512
and Temurin 25.

| Layout and loop | ns per search |
|---|---|
| The copy alone | 105 (102 to 112) |
| `short`s, prototype by prototype, the plain loop | 367 (339 to 390) |
| `short`s, signal by signal, one loop per signal | 434 (404 to 464) |
| `short`s, signal by signal, all eight in one loop | 568 (543 to 666) |
| **Two signals to an `int`, all eight in one loop** | **218 (207 to 221)** |
| The same, in two loops | 227 (219 to 238) |
| The same, in four loops | 354 (351 to 358) |

**Wrong guess.** Transposing the `short`s looked like all that was needed, and the job was first written on that
layout. Both transposed loops lost to the plain one. The likely cause (reasoning; the assembly was not read) is that
64 rounds are too few for a loop that mixes two element sizes, so its scalar start and end do most of the work.

With `-XX:-UseSuperWord` the winner took 493 ns (399 to 551), which suggests that it is vectorised. The machine was
busier in that run, so the ratio is overstated.

**In the job.** `FleetCost.java`, beside it, times the job's codecs and functions with no engine. Three runs, the
variants side by side on a heavily loaded machine, gave these medians:

| Codebook | ns per event |
|---|---|
| Transposed `short`s, searched prototype by prototype | 1269, 1186, 1317 |
| **Pairs in an `int[]`** | **892, 854, 1050** |
| Pairs in a `byte[]`, read through a `VarHandle` (not kept) | 1152, 888, 1086 |

Single rounds ranged from 651 to 1776, so only the first gap is clear. In a quieter run, the first two took 1199 and 747.

**Choice.** Pairs in an `int[]` at first. What remained, by a profile, was spread over the codebook's two copies, Protobuf
and the search. The same pairs are now searched in their stored bytes, with the Vector API where
the JVM has it; see [throughput](throughput.md).
