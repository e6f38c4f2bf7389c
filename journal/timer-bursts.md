# When every window closes at once

**Problem.** All on-time vehicle windows close in one millisecond. A key's timer has to fire before its later events,
and the first engine fired a lane's due timers before it took the next record. With 25,000 timers on a thread, scores
stood still for the whole closing. With 4 million vehicles that would be several percent of all time, and so set the p99.

A sink's order within a bin must not depend on how fast a copy runs, or a successor could not go on from an ordinal.

| Option | Verdict (reasoning, except for the last) |
|---|---|
| Fire one bin at a time, and others only when an event needs them | Within some milliseconds an event has come for every bin, so the whole burst is due anyway. |
| A fixed number of timers for each record of the lane | Deterministic, but changes the order of outputs, and the right number depends on the machine. |
| Queue the window operator's work behind the model's | An event that is rejected in the second operator would have had effects in the first. |
| **Run the key's own timers early, and hold their output until its turn** | Chosen. Every sink's order is what it would have been, so the pace is free. |

An event passes due timers only if it writes nothing to a sink that timers write to. Otherwise its bin's timers fire
first, as before. Sorting a crowded millisecond was itself a stall, so that is done in steps, a second ahead.

**Figures.** `bench --seconds 10` on the commits before and after, one run each, on a 32-core VM. *Wait* is the seconds
that its processors waited for the host's, and it differed so much that the pairs show a direction at best.

| Case | Before: p99, wait | After: p99, wait |
|---|---|---|
| L1 | 1,212 ms, 415 s | 163 ms, 280 s |
| M1, steady | 53 ms, 208 s | 18 ms, 4 s |

**What it broke.** Each was a case of a bin no longer standing at one time.

- A handoff that fell back could be cut later than timers that had yet to fire. See [chaos](chaos.md).
- A handoff that met a closing waited for every bin's timers. In a move of 100,000 bins one step of 256 missed its time,
  and its keys waited 1.07 s. We take this to be the cause. Moving bins' timers now fire first.
- Each event searched every due millisecond for its key, and so slowed the closing further. See [latency](latency.md).

The windows themselves were no faster for it. See [forecasts](forecasts.md).
