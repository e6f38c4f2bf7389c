# 100,000 bins on one thread

**Problem.** M3 drains one writer that has 100,000 bins, a million vehicles and 1 GiB of state. Whatever a bin costs,
in time, heap or garbage, is paid 100,000 times. Latencies are of scores, in ms. The tools are those of
[the entry on moves](move-latency.md).

## Work that grew with the bins

The writer was 60% busy at 20,000 events/s before any move. Profiles showed work that grew with its bins:

| Found | Changed |
|---|---|
| Each checkpoint sorted the lane's 25,000 bins to choose 2,048. | It takes those that follow the neediest. |
| Checkpoints of every bin every 5 s made 200 MB of garbage a second at 10,000 events/s, beside 360 MB live in a heap of 1 GiB. The collector took more CPU than the destination's writer. | Above 8,192 bins of a lane the interval stretches, here to 16 s. A takeover then replays that much more. |
| Each turn asked every waiting follower's bins whether they were assigned, and every 20 ms what they had left to copy: 8% and 7% of the destination's samples. | A flag on the cursor, and a count at each heartbeat. |
| Merging two cursors could move the 25,000 bins to the 256 (from the code). | The smaller moves. |
| Every bin's figures went in one message (from the code). | About 2,048 go each second. |

At full size the drain and the time after it had not ended in 168 s (9c68ec4). It then ended, in 104 s, but
p99 went from 65 to 277, with a maximum of 987 (4b2b527, one run on 16 processors).

## The collector stalls the destination

Each is one run of `--seconds 10` on 10 processors of a shared machine, with its data in memory and every output
checked. All but the first are at full size.

| | Done, s | Steady p99 | With the move | Moved keys | Max | Vehicle windows' p99 |
|---|---|---|---|---|---|---|
| `--scale 0.3`, profiled | 18 | 18 | 20 | 20 | 59 | 362 |
| Profiled, with counters | 69 | 48 | 51 | 57 | 118 | 3,260 |
| As it is | 63 | 34 | 39 | 40 | 167 | 2,179 |
| `--threads 2` | 62 | 19 | 27 | 29 | 82 | 1,417 |
| A heap of 1,365 MiB in place of 1,024 | 87 | 2,703 | 58 | 127 | 381 | 2,802 |

The scaled case shows nothing, and at full size the scores met the promise twice. The bad seconds came back in the last
run: 373 and 279 ms, late in the drain. In just those seconds ZGC's log has the destination's writer waiting for memory,
for 332 and 239 ms. The profiled run's worst second also had its longest such wait, 54 ms. We take this to be the cause
of the first miss too, though that run kept no such log.

In the profiled run the destination's old generation had 400 to 460 MiB live by then. A major collection took 1.4 s, and
they ran back to back, so a closing's garbage could fill the rest. A histogram showed no leak, only some dozens of small
objects for each of 112,500 bins. Releasing bins and merging cursors, our suspects, were not examined further.

**This is not cured.** The larger heap did not help, and was not kept. That run's steady phase also began in a backlog,
for a reason that we did not find. Two threads, which also get the larger heap, halve the steady p99 and had the lowest
maximum, but their windows' ratios were 2.2 and 2.6. Fewer objects for each bin would be the next attempt (reasoning).

## Cheaper bins, and shorter slices

5b1db41 made that attempt. Reading a small run makes less garbage, and neither a checkpoint nor a survey of timers looks
at every bin. Two more were then tried, and are in `experiments/latency/shrinking-slices.patch`, which applies to 6992d8d:

- *Shrinking slices:* while input is fresh, slices shrink, to a quarter at least, until a duty cycle takes 2 ms.
- *Longer deferral:* events pass due timers for 10 s, not 5, before they have to wait for all of them.

Each row is one run of `M3 --seconds 10` on a quiet 32-core VM, with every output checked. All but the first have the
JVM's flags and short replay slices of [the entry on closings](closings.md), except where noted.

| | Done, s | Steady p99 | With the move | Moved keys | Max | Handoffs that fell back |
|---|--:|--:|--:|--:|--:|--:|
| b9fcce8, before 5b1db41: stopped after 230 s, with no result | | | | | | |
| 2d66cc8 | 84 | 129 | 893 | 73 | 1,700 | 1,024 |
| Shrinking slices, without those flags or replay slices | 59 | 4,550 | 467 | 561 | 848 | 256 |
| Shrinking slices and longer deferral, on 23f3949 | 61 | 27 | 516 | 76 | 2,290 | 0 |

**M3 is missed, and so is the promise of 2x.** These runs are far worse than those on the shared machine above. Whether
the machine or the code made that difference is not known, since the run before the change gave no figures.

The writer is 94 to 100% busy in the steady phase, and a closing's windows take 3 to 7 s. In the second and the last
row, the worst seconds came with a closing that lasted about as long as the deferral or longer. The last row has the
best steady p99, but the run with shrinking slices alone spent its steady phase in a backlog. Neither change cured the
move, so neither was kept. The next attempt would be the cost of a timer where each bin has only a few (reasoning).

## The compiler's flags, and a second thread

We suspected that compiling every branch ([closings](closings.md)) had made the saturated thread slower. These ran in pairs at
0bb0eac, each on 16 processors of one VM, and those that ended had every output checked.

| | Done, s | Steady p99 | With the move | Max | The VM's wait for its host, s |
|---|--:|--:|--:|--:|--:|
| As it is, and beside it with untaken branches left out | Neither ended in 300 s | | | | 882 |
| Those left out, and optimising late | 92 | 95 | 103 | 416 | 57 |
| As it is, with `--threads 2` | 63 | 44 | 82 | 819 | 57 |

The first pair measures the host, so the comparison was not made. The second row is the best of one thread on such a VM, but
is one run, and the same flags made [T3](whole-fleet.md) far worse. They were left as they are.

## A limit in time

A profile of the destination at 9b4b55e was flat. Events took about half of the thread and timers a fifth, with the most
samples where a bin's objects are first touched. `perf` put a fifth of the thread in the JVM, chiefly ZGC's barriers:
collections came twice a second, and each bin is touched less often than that. These went in together (8e0f86a):

| Found | Changed |
|---|---|
| Slices are counted in items, so four lanes and their exchanges make a closing's cycles long (reasoning). | While a crowd is worked off, `Leeway` keeps its timers, the exchanges and followers' replays to 2 ms a cycle. Unlike the shrinking slices above, events keep theirs. After 10 s on end it gives up. |
| A closing lasts about 5 s, and after 5 s events had to wait for all of it. A handoff waited only 3 s. | They are now 15 s and 10 s. |
| Finding a moment was 7% of the samples, since only crowded ones were remembered. Indexing a few was 3%. | Any is remembered, and up to four need no index. |
| Checking bins for damage and counting their load were 5%. | Both went round more slowly in the runs below. The check for damage is now as quick as before, since a damaged bin holds up its lane until it is found, for up to 100 s at the slower rate (arithmetic). |

Each pair is `M3 --seconds 10` before (1e6dac9) and after, in turn, on a 32-core VM with its data in memory. Runs marked †
were cut off before their check had ended, and their phases are taken from the latency log to within a second or so.

| Set-up | Before: steady → with the move (max) | After | The VM's wait for its host, s |
|---|---|---|---|
| Alone | 41 → 87 (332) † | 60 → 46 (108) | 1, 1 |
| | 1,490 → 79 (279) | 56 → 52 (504) † | 1, 1 |
| | 50 → 104 (303) † | 50 → 62 (142) † | 1, 1 |
| On 10 processors, beside M1 at 350,000 events/s | 173 → 1,475 † | 3,490 → 4,820 | 70, 10 |
| | 8,716 → 12,517 † | 3,785 → 5,046 † | 1,054, 89 |
| | 5,243 → 598 † | 4,420 → 106 | 115, 47 |
| That M1, on the other 22 | 59 → 144 | 28 → 116 | |
| | No result | 34 → 446 | |
| | 35 → 109 | 24 → 97 | |

Alone, p99 with the move fell from 79-104 to 46-62, and the steady p99 did not improve. That is why it was kept. M1
shows no difference beyond its spread.

**It has a price.** Beside M1 the thread was overloaded from the start, and windows ran up to 19 s late. Once 15 s had
passed, events waited for a larger debt than before: 4 to 6 s, where the old code mostly stalled for 1 to 2 s at each
closing. No order of work helps a thread that has more than it can do.

| Also tried, on 12 processors of a heavily loaded machine | Result |
|---|---|
| A limit of 1 ms, halving the slices after any long cycle | One pair of M1 at 200,000 events/s: 38 → 73 with the move, and windows took twice as long. We suspect that losing the processor passed for work. Hence 2 ms, and equal small steps either way. |
| A heap of 2 GiB; G1 with huge pages | Neither run ended in 260 s, nor did the one that they were to be compared with. The larger heap logged a quarter as many lines of collections. |

[A later entry](full-size.md) has this case at full size, with the causes of its stalls and a heap that grows with the bins.
