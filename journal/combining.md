# Totals before an exchange

## The problem

With [window tables](window-tables.md), P1's windows still took 830 to 1,340 ms against a target of 500, and later stages had 160 to 300 ms of a slow
second. Every vehicle's window crossed the exchange as a record, which its fleet's bin kept, sorted and applied.

That gets worse with size. The largest fleet has a tenth of the vehicles, and one thread. At 400 workers the windows took 1,900 ms against 250.

## The options

| Option | Verdict |
|---|---|
| Totals for each key, millisecond and nested block of sending bins | Chosen. |
| Dense batches of uncombined records, one for each key and up to 16 KiB | Built and timed: `experiments/combining/dense-batches.patch`, against 2823178. It needs no merge and no new rule, but the busy thread still applies every value. |
| Totals for each writer, fenced and cut like a sink | Not built. A writer's total is not a function of the lane, so a takeover would have to learn which totals had arrived in every lane of the exchange, and for which bins. |
| Totals for each bin | Not built. They would be repeatable for free, but at 131,072 bins one has 30 vehicles, of nearly as many fleets. |

**Why blocks.** A block is all of a lane's bins, or a half of a block. A total says what one block's timers sent to one key at one time, which follows from the lane
alone. Two owners may cut a lane differently, but their blocks are apart or nested. So the receiver takes the widest, drops what it covers, and sending twice stays harmless.
The price is paid for ragged ownership: a run of 86 bins that a drain had moved made 7 blocks.

**What the engine's other mechanisms needed.**

| Mechanism | Rule |
|---|---|
| Frontiers, marks and checkpoints | Their barriers wait for what is kept. A mark may fall within a closing, and its successor then sends the rest of those bins singly. |
| Handoffs | The released bins' records go singly at once, so a move never waits for the adding up. A block under way starts again without them. |
| The replay check | A total lists its bins' last positions. The first version did so once for each block, which left a lane of the exchange without a witness if only its totals arrived. |
| Rejects | If the job's code fails on any of a key's values, all go singly. A total also counts as output that has passed its bins' suspects. |
| Calls that hang | A sender cannot reject a value, so one that hung it would hang each successor. It records the hang, and that time is sent singly. |
| Byte budgets | Kept records take up to half of the budget for unacknowledged output. |
| Upgrades | A sender runs the receiver's maps and aggregate. An exchange now begins a version no earlier than its senders, and they combine only where it is known to have theirs. |
| Standbys, fences | Nothing. A standby sends nothing, and a total goes through the same appenders. |

**A wrong merge.** The sender adds each key's values both with `add` and with `merge`, and gives the merge up if they differ. An earlier version also
tested it on the receiver. That was dropped: there the only answer to a difference in the last bit of a sum is to reject thousands of values.

## The busiest thread

`experiments/combining/run LIB` takes one closing of 4 million vehicles from 400 writers to the bin of the largest fleet, with no brokers. Times are of the
thread's processor, on a loaded 32-core machine, for three seeds in turn. A sender's leave out the Kafka client, which favours the first two columns.

| | Single records | Dense batches | Totals |
|---|---|---|---|
| Records in the exchange | 4,000,000 | 383,500 | 381,400 |
| Their bytes | 329 MB | 240 MB | **35 MB** |
| The busiest bin, ms | 624, 726, 859 | 878, 621, 575 | **8, 11, 8** |
| A sender, ms | 1.8, 1.0, 1.4 | 3.0, 2.6, 3.8 | 6.9, 4.9, 5.1 |

This is why totals won. It is not a measurement of 400 workers.

## P1

`bench P1 --seconds 10 --extra-warm-up 10` alone on 32 cores, in turn, with new seeds, no standbys, and every output right. Latencies are p99 in ms.

| | e658e1c | 2823178, with totals |
|---|---|---|
| Scores, steady → with the move | 36.6 → 28.3, 19.8 → 22.3, 19.1 → 22.0 | 22.7 → 20.9, 17.0 → 18.7, 18.2 → 22.1 |
| Their worst second | 62, 43, 37 | 30, 25, 30 |
| Alerts with the move | 81, 56, 103 | 48, 46, 52 |
| Vehicle windows, steady | 510, 553, 770 | **428, 410, 440** |
| The same with the move | 1,098, 1,368, 844 | 1,188, 905, 946 |
| Fleet windows, steady | 606, 578, 815 | 627, 635, 684 |
| The same with the move | 1,204, 1,475, 885 | 1,581, 1,384, 1,343 |
| Engine's cores, steady | 4.13, 3.59, 3.54 | 3.75, 3.46, 3.51 |
| Brokers' cores, steady | 8.15, 7.59, 7.45 | 7.12, 7.63, 7.32 |
| Seconds that the processors waited for the host's | 3, 49, 48 | 48, 4, 41 |

Then the rival, in the same way. It was spared the positions that the replay check needs.

| | Dense batches | 2823178, with totals |
|---|---|---|
| Scores, steady → with the move | 28.9 → 28.2, 17.7 → 19.3, 20.5 → 22.1 | 17.9 → 18.3, 17.0 → 20.9, 26.6 → 24.1 |
| Their worst second | 84, 34, 36 | 24, 48, 43 |
| Alerts with the move | 50, 43, 52 | 40, 52, 54 |
| Vehicle windows, steady | 502, 420, 598 | 255, 428, 504 |
| The same with the move | 946, 676, 1,212 | 766, 930, 1,229 |
| Fleet windows, steady | 614, 492, 668 | 410, 684, 717 |
| The same with the move | 1,442, 799, 1,335 | 975, 1,147, 1,737 |
| Engine's cores, steady | 4.25, 3.39, 3.71 | 3.30, 3.55, 3.77 |
| Seconds that the processors waited for the host's | 8, 2, 79 | 1, 23, 76 |

The first run of each series was the first on its machine, and took the most processor time, so it counts against the left column unfairly.

**P1's 500 ms is still missed, the fleet windows are no earlier, and P1 cannot tell totals from batches.** All six runs with totals had earlier vehicle windows in the steady phase than any
with single records, and alerts no later. The gain in the scores' worst second did not hold in the second series. The windows follow the host's noise more than the design.

We guessed wrong that what was left of P1's windows was the exchange. Four workers share that work evenly, so totals only trade it for the adding up. That took 0.6 to 0.9 µs
a record in a running worker, and has to follow the closing, whereas receivers took records in meanwhile. Fleet windows now come 150 to 260 ms after the vehicles' when steady, and 210 to 510 with
the move, against about 100 before. The vehicles' own 900 ms and more with the move are not touched by totals. After the drain a thread closes 167,000 windows in what its events and the log leave, which is about half of its time.

A handoff at first looked at every bin of the lane for each crowd that waited. With 25,000 bins and thousands of small crowds, that held a writer until it was evicted (0824ba4).
Neither P1 nor the simulator has so many.

In a harness, about a quarter of the adding up is cache misses, from visiting records by key. Adding them up in the order of their arrival would avoid those, but keeps
every key's totals on the heap at once, for up to 1,000 sliding windows each. It was not built.

## Checks

One seed in thirteen runs `TotalsJob`, and the fleet job's seeds combine too. 7,300 new seeds of all kinds passed, with 60,000 totals and 8,000 records or totals that came after one which
overlapped them. So did 2,400 more of `TotalsJob` alone, 1,000 of them chosen for inputs that break or hang the job.

Each rule was removed in turn as `sim/mutations` says, and `TotalsJob`'s seeds run from 0. Three lie beyond the 3,000 that `sim/mutate` tries unless it is told.

| Rule removed | Seed that failed | Caught by |
|---|--:|---|
| A total names only bins whose timers have all fired | 4 | OutputEqualsReference |
| A total names no bin whose time is a later tenure's | 37 | OutputEqualsReference |
| A total names no bin of whose time an earlier tenure had a part | 279 | OutputEqualsReference |
| A total names no bin that an earlier crowd of its time had | 4 | OutputEqualsReference |
| A total names no bin whose records have passed the combiner | 37 | OutputEqualsReference |
| A total names no bin that has been flushed | 8309 | OutputEqualsReference |
| Only timers' records are combined | 279 | OutputEqualsReference |
| Frontier reports wait for totals | 15 | OutputEqualsReference |
| Marks and checkpoints wait for totals | 532 | OutputEqualsReference |
| A barrier waits for its totals to be acknowledged | 4 | OutputEqualsReference |
| A release flushes what is kept for totals | 1533 | OutputEqualsReference |
| A value that fails has its key's records sent as they are | 4 | OutputEqualsReference |
| What a total covers is dropped | 4 | OutputEqualsReference |
| Wide totals are applied first | 125 | OutputEqualsReference |
| A total shows that its bins got past a suspect, by its block or by its positions | 532 | OutputEqualsReference |
| What has hung a sender is not combined again | 3128 | Progress |
| Senders combine only in a version that the exchanges have | 1830 | OutputEqualsReference |
| An exchange begins a version no earlier than its senders | 6285 | OutputEqualsReference |
| Totals wait for the third format | 235 | TotalsAwaitTheirFormat |

At first 1,500 seeds did not notice a flushed bin being named, since no handoff fell into the few cycles of adding up. That job's moves are now timed for just after a closing.
Nor did they notice when a total's block alone stopped counting against a suspect, because its positions nearly always say the same. `RejecterTest` has that case.

On a local cluster, `chaos --seed 91517 --faults 14` passed, and NEXMark 5 equalled the reference through a drain, a rebalance and a kill, with 3,491 totals and 1,029 single records.

Not covered: a merge that fails on the receiver, which rejects that total with all of its values, and totals together with a log that goes back.
