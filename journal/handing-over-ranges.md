# Handing over a range of bins

**Problem.** In M3, a drain of 100,000 bins, upkeep took up to half of a thread, and [the worst second was 360 to 700 ms](moving-many-bins.md). **The target is still missed.**

## The cost of a bin

We profiled `experiments/many-bins/run` at 8,000 events/s, so that the bins' cost stands out. Figures are ms of a writer's thread for 112,500 bins, from one run each on a busy machine, with no output checked.
The machine was calmer in the second, where unchanged work such as marks took about 40% less. So only a gain beyond that counts.

| | Before | After | Changed |
|---|--:|--:|---|
| Writing releases | 310 | 132 | A release's cuts are one string of bytes (`PackedCuts`), and no longer an object of JSON for each bin. |
| Reading the ledger, on the new owner | 446 | 220 | The same. |
| Applying it | 484 | 206 | Statuses and transfers change once for each run of like bins. |
| Starting tenures | 1,422 | 594 | Cuts are made without streams, which are slow until they are compiled. |
| Splitting cursors, on the old owner | 784 | 332 | It visits the bins that leave, and not all 25,000. |
| Stopping bins | 654 | 334 | Nothing but the cuts. |

That is about 14 µs for a bin on either side, against 29, and perhaps 21 on an equal machine. A summary's cuts are packed too, since one had held the leader for 170 to 440 ms.
A step to a standby now has at most 512 bins, as all of them wait for the work on each.

A range cannot yet go in constant time. Each bin has its own counts and digests, which a later takeover scans from, and its own `Ownership`.
A cut that names only a time, with the counts left to the next mark, would end that. It changes what every takeover relies on, and was not tried.

**One change was wrong.** A handoff stopped going over its bins until it had an agreed time, and took 0 for none. An exchange's lane can agree on 0, and records were then lost. The simulator found it, and `FirstHandoffTest` has the case.

## At full size

`bench M3 --seconds 10 --extra-warm-up 10` ran once for each side, on 16 processors of a 32-core machine beside another case, with its files in memory. Every output was right, and nobody was evicted. Latencies are the scores' p99 in ms.

| | Waited for the host, s | Drain, s | Steady | In the move | Worst second | Handoffs that fell back |
|---|--:|--:|--:|--:|--:|--:|
| Before | 56 | 29 | 3,113 | 93 | 120 | 0 |
| After | 45 | 42 | 28 | 42 | **1,729** | 682 |

The first run had not worked off its prefill, so its ratio means nothing, and nothing slowed its pace. The second has a ratio of 1.48, but one stall of 2.4 s, which raised the alerts' p99 53 times.

In that stall the new owner replayed input that was 18 s old, so it had loaded bins again. A closing of a million windows can overdraw the budget for followers' output. Each bin then dropped the older half of its chunks, and a small bin has one.
With a budget of 8 MB, the harness loaded 45 moving bins again. **Standbys' output now goes first** (`HeldForMovesTest`). We infer that this was the stall, and M3 has not run since.

## What is left

- The drain's length is set by its pace. A stage costs 5 s at full speed, the pace halves whenever a p99 rises by a quarter, and closings take a third of the time.
- Dropping 25,000 standbys by one record holds a thread for 260 to 370 ms. After a drain that thread owns nothing.
- Each split makes a cursor with arrays for the whole lane, which takes 1 to 2 ms.
