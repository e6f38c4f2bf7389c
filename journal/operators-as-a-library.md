# Windows, joins and expiry are a library

The choice is reasoning. Its options were not timed.

**Problem.** Job authors need sliding and session windows, joins, ordering by an event's own time and expiring state.
Anything that the engine has to know about must also be moved, checkpointed, simulated and written a second time in the
reference run.

**Options.** Give the engine a node for each, which could use range scans and drop expired cells during compaction. Or
build them all from keyed functions with point reads and timers.

**Choice.** The library. The engine and the reference each interpret five kinds of node, and a job that uses none of
these operators pays nothing. There are two costs:

- Expiring state reads before each write, and keeps a timer and an index entry for each live value.
- The engine and the reference share the operators, so `verify` cannot find a fault in one. They are checked apart: at
  their boundaries in `OperatorsTest`, against the golden vectors, and against direct searches in `NexmarkJobTest`.

**What the first version got wrong.** If a later operator throws on a window's result, the timer is rejected and its
changes are undone, the removal of the window among them. The window was then open with no timer, and late values would
have been added to it and never come out. An open window now stores its closing time, and one that has outlived it
counts as absent. The leftover entry stays until its window is opened again. A second, cleaning timer would remove it,
but would double the timers of every healthy job.

**A rule that the golden vectors taught.** The reference first treated every record in the wrong lane as one to forward.
Two expected rejects went missing: keys that are not UTF-8, in lanes that their bytes do not hash to. A key that does not
decode is now rejected where it is found.

**NEXMark on an overloaded machine.** The first run of `examples/nexmark/run` had a load average above 100. Queries 3, 5
and 8 had a p99 of 181, 87 and 114 ms steady, and 94, 196 and 88 ms moving, which mostly shows waiting for a core. A
second was cut short in query 3, at 169 ms steady and 1,319 ms moving, when the load average passed 400 and the producer
timed out. `examples/nexmark` says how to run them today.

## A run of NEXMark

`examples/nexmark/README.md` has the method.

| Query | Steady p50, p99 (results) | Moving p50, p99 (results) | Bins handed over |
|---|---|---|---|
| 3 | 19 ms, 28 ms (2,430) | 20 ms, 39 ms (2,858) | 3,717 |
| 5 | 18 ms, 34 ms (200) | 19 ms, 33 ms (202) | 3,160 |

These are from one run of commit `23f3949` with `PHASE=20`, on eight processors that it shared with other work. The
moving phase includes the gaps between drains. Query 3 was measured with a join of ten minutes.

## The finer rules in 0.5.0

A `Measure.sum` wraps around as Java's `+` does, so it is exact whenever the whole sum fits in a `long`. `Aggregate.sum` rejects the value that would overflow instead.
If one measure's function throws, the value is rejected and counts in none of them.

An upgrade keeps the open windows if the measures have the same names, kinds and order. To take over windows that a codec of your own has stored, give that codec's `type` as the
first argument. It must have written the same numbers in the same order, with `putInt` for a `minInt` or a `maxInt` and with `putLong` for the others.

For `dropRepeats`:

- The interval runs from the value that passed, and repeats do not prolong it. So the state is two small entries and a timer for
  each id that passed within one interval. An upgrade may change the interval, which then holds for the ids that are remembered.
- Ids are compared by their bytes, within one key. To compare them across keys, `keyBy` the id first.
- A value whose id is null is rejected. A value that is rejected later in the same stage does not use up its id.
