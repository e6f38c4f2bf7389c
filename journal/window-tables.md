# Windows as rows of sealed tables

## The problem

Events already passed a closing ([one scheduler](one-scheduler.md)), but each window still had a cell and a timer. In P1, with 125,000
windows on a thread, the windows' p99 was 1.5 to 2.2 s against a target of 500 ms.

One worker with a quarter of P1's load, on an 8-core VM, spent 324 to 352 ms on timers in a closing's first second, and up to 110 ms more around
it. Events, later stages and the log had the rest of that second. So the closing got about a third of the thread, and its own cost set its latency.

`experiments/closings` runs one writer's first stage with the real cursor, scheduler, state and checkpoints, and no brokers. A profile of
its closings gave these shares.

| Of a closing's time | With a cell and a timer | With a row |
|---|--:|--:|
| Finding the cell: two misses of the processor's cache | 25% | |
| Removing it, which writes a removal | 13% | |
| Sorting, and indexing the timers by key | 13% | 10% |
| The job's code, its codecs and the exchange record | about 15% | about 33% |
| Digests, positions and appending, for two outputs | 14% | 29% |
| The rest: reading entries, steps, guards, turns | about 20% | about 28% |

## The options

| Option | Verdict |
|---|---|
| Rows in dense arrays on the heap, with cells for what does not fit | Chosen. |
| Segments with inboxes | Built and timed. It makes no closing cheaper. See below, and [crowds of timers](crowds-of-timers.md). |
| Tables as pages among the bin's cells | Not built. They would be bounded and incremental for free, but each event would copy a page, and the pages would have to be kept in order of key. A page of 30 rows changes in nearly every interval anyway. |
| The total inside its timer's entry | Not built. By its layout a window would take about 116 bytes against 76, and need the same index. |

**The old form stays, as the overflow.** A job of format 1 or 2 has to write cells and timers until its format rises, and something has to take the
windows that memory cannot. One path serves both, so nothing is migrated: an open cell closes from its timer, in one order with the rows.
A window gets a row or not when it opens, and no row is ever evicted. Copies of a bin may choose differently, since no result shows the choice.

**Rows are not checkpointed incrementally.** They are in the bin's extra, which every checkpoint writes whole, as it wrote their timers. In the
harness the extras grew from 4.9 to 6.7 MB, and the windows' changed cells and removals went. The budget bounds that. A window that stays open
for over five minutes gets a row only if its total has at most 48 bytes, so a row never costs an idle checkpoint much more than its timer did.
A table is copied on its first change after a capture, so capturing stayed at 1 to 2 ms.

## What it gains

Three seeds in the harness, in turn, on an 8-core VM whose speed varied by a quarter between runs. The builds are 15919c8, that with
`experiments/closings/segments-with-inboxes.patch`, and c265db6.

| | Cells and timers | Inboxes | Tables |
|---|---|---|---|
| A window in a crowd, µs | 2.32, 2.89, 1.98 | 2.41, 3.46, 2.58 | **1.27, 1.02, 1.49** |
| An event, µs | 3.58, 4.31, 2.73 | 3.32, 4.02, 3.56 | 3.24, 3.37, 3.60 |
| Windows' p99, ms | 441, 655, 305 | 399, 628, 530 | **225, 182, 340** |
| Scores' p99, ms | 2.7, 3.3, 2.3 | 2.4, 3.0, 2.6 | 2.2, 1.8, 2.4 |

**The event's path is not measurably cheaper.** It sets no timer and reads one cell fewer, but its row has to be prefetched, which is 11% of it.
Two pairs under the profiler or beside other runs gave 4.32 against 3.78 µs, and 5.37 against 5.00.

One worker with brokers and stock consumers, on a calmer 8-core VM: `bench L1 --workers 1 --lanes 1 --bins 256 --vehicles 125000 --rate 62500 --state 512m
--worker-memory 4g --seconds 20 --extra-warm-up 10`, with seeds 1 to 3. The first two seeds' runs were not in turn. Every output was right.

| p99, ms | 0.2.0 | e3a210e |
|---|---|---|
| Vehicle windows | 799, 791, 655 | **352, 277, 261** |
| Fleet windows | 832, 819, 676 | 367, 309, 309 |
| Scores | 19.7, 23.6, 23.8 | 23.2, 15.9, 21.4 |

On a VM that lost more time to its host, one pair of 30 s gave 1,294 and 963 ms for the vehicle windows, with scores' medians of 9 and 23 ms.

P1 itself, with `--seconds 10 --extra-warm-up 10` on 32 cores, in turn, with new seeds and every output right:

| | 15919c8 | b6d1c15 |
|---|---|---|
| Vehicle windows' p99 with the move, ms | 1,458, 1,155, 1,696 | 1,024, 832, 1,343 |
| Scores' p99, steady → with the move | 30.3 → 25.7, 18.0 → 20.0, 19.2 → 23.3 | 18.0 → 19.2, 23.7 → 24.2, 16.6 → 19.3 |
| Alerts' p99 | 55, 136, 56 | 45, 56, 49 |

**Tables alone miss P1's 500 ms.** After the drain, timers take 20 to 180 ms of a slow second, and later stages 160 to 300. Those are the
windows' records in the exchange, which tables do not touch.

## What is left, and wrong guesses

- The dense prototype's 0.2 to 0.5 µs is not reached. Over 60% of what remains is the job's two Protobuf encodings and the two outputs, and the profile is flat.
- We suspected that `BurstWindow`, which paces a partition's last 3 MiB, now sets the tail. Pacing only the last 256 KiB gave 237 and 272 ms against 352 and 277.
  That is within the spread, so it was left alone.
- With 16,384 bins on the thread a table has about eight rows, and the way to a row has more misses. An event took 4.6 and 4.4 µs with cells, and 4.6 and 5.1 with
  tables; a third pair, beside other runs, gave 4.0 and 6.1. Keeping the likely hash in the bin's own object, and prefetching the table's start and closing time, brought that to 4.0 and 3.5.
- The simulator wrapped every function to poison or upgrade it, which hid the windows from the engine. It now leaves windows alone, and poisons what reads them.
- A sweep found that a timer which ran early could be rejected before an earlier row of its key, and pin that row (bdc49af).
- We first dropped a row whose result was rejected. The manual promises that its total stays, so it now goes to its cell.

## Checks

`experiments/closings/upgrade` passed as a rolling upgrade from 0.2.0 and as a stopped one from 0.1.0, with windows of 30 s open, and then a kill.
The simulator's jobs that start at format 1 rise in mid-run, and small budgets mix rows with cells. Growing totals, and a function that an upgrade
puts behind open rows, have only `WindowTablesTest`. So has the rule that a failing event waits for its key's rows, whose removal 3,500 seeds did not notice.
Sweeps of 2,000, 1,500, 3,000 and 2,000 seeds failed only twice, in a check of schedules that was itself wrong. `chaos --seed 4151 --faults 12` passed at e3a210e.
