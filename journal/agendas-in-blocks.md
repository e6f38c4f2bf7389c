# Agendas and closings in blocks

## The problem

After [blocks and links](blocks-and-links.md), only a source's plain events ran in blocks. Timers, totals and rows reached job code through lambdas of their own,
with a second copy of the guard's logic. And under the default partitioning every event waits in its bin's agenda for the lane's frontier, which made it about twice as dear in the harness.

## What was built

| Step | What it is |
|---|---|
| `Call` | The one way into a stage's job code, for events, waiting records, totals, timers and rows. It allocates nothing. |
| `AgendaBlock` | The records that are due within 128 ms go bin by bin. The span ends before a crowd, or an entry that has to wait. |
| `EventQueue` | A source's events that come in order wait one after another in a few arrays, in the form of a page, and run from there. |
| Blocks of rows | A table's rows close in one loop, as far as no timer and no other table comes between them. |

The queue is only a way to keep entries. Whatever shares a millisecond with a copy or a page, meets a cold cell or has to be rehearsed moves into a `Moment` first.
So repeats, crowds and suspects are still handled in one place. Pages and checkpoints have the same form as before.

## What each step gained

`experiments/event-cost/run` ran two builds in turn on one thread, with `-Dpartitioning=any`, on a busy Xeon. Figures are the mean ns of thread time for an event. Each pair is one run, and gave equal digests.

| Against the build with `Call` alone | A frontier every 10 ms | A frontier every second, as in a backlog |
|---|---|---|
| `AgendaBlock` | 3,562 → 3,586 | 4,750 → 4,665 |
| With `EventQueue` too | 3,666 → 3,308 | 4,464 → 3,255 |

`Call` changes nothing for a declared source: 1,871 → 1,848, 1,522 → 1,510 and 1,737 → 1,722 ns at the median.
The queue has not been timed in a cluster beside the old code.

`experiments/closings/run` ran the old and the new code side by side, with `-Dcpu=true -Dundrafted=true`. Its clock is slow to read, which the figures include.

| ns a window, in three runs | Before | After |
|---|---|---|
| Closing | 1,842; 1,673; 1,848 | 1,638; 1,683; 1,748 |
| Adding up | 982; 910; 1,024 | 881; 958; 902 |
| Bytes that closing allocates | 629; 541; 542 | 396; 395; 396 |

That is about 5%, and one run in three was worse. **A window still costs far more than a plain loop's 60 ns.**

## Wrong guesses

**The order was not the cost.** We expected bin-by-bin to gain what a sweep does, and alone it gained nothing. The profile showed why: two records of one bin and millisecond had a tree's entry, a boxed time,
a `Moment`, a `Shelf` and three arrays. Following those cost as much as the job did. Only the queue removed them.

**A closing's cost is not in its loop.** Of a window's time, about half is the job's own: a Protobuf builder, a guarded fork, two encodings and a decoding. Most of the rest numbers, frames and keeps its two outputs.
We did not add a value to its total as it is made. A total must be added up in the order of its bins, and only over bins that turn out to be whole, and neither is known then.

## Why well-placed events still wait

Running them from the fetched batch was not built. After an outage the next frontier lies behind the whole backlog, so a cursor would have to scan ahead to prove that no copy precedes it.
It could then run ahead of its lane's time, but three things count on that time being the same at each offset:

- An output has the offset of the record that made it due, and a follower drops output from before the owner's checkpoint. A follower that ran an event early would drop what an owner had only put in its agenda.
- A handoff and an upgrade take their times from the lane's time where their record lands.
- A forwarded record has that time too, and is part of a digest.

So it needs new rules, under which all holders run early alike. [The gate](gate.md) has those.
