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
timed out. [The manual](../docs/jobs.md#nexmark) has the present figures.
