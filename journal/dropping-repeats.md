# Dropping repeats

The choice is reasoning. Its options were not timed.

**Problem.** A producer can put an input in the log twice. The engine cannot tell that from two equal events, and the fleet job's
results are defined on the log. So a job has to say what its ids are, and for how long a repeat can follow.

| Option | Why not |
|---|---|
| A map with `expiresAfter`, which a job could write already | It wraps each entry with its deadline, and names the state in every timer's index entry. Its deadline is stored, so a new interval would miss the ids that are remembered. |
| Prolong an id with every repeat | An id that keeps coming is then kept for ever, and a heartbeat with a constant id is silenced for good. |
| One cell for each key, with all its recent ids | A busy key rewrites all of them for each event, and is rejected at 4 MiB. |
| A Bloom filter, or a hash of the id as the timer's tag | A collision drops a real event, with no sign. |
| Keep the highest sequence number | It is smallest, but needs ids that rise, and drops events that come out of order. A job that has such ids can write it in five lines. |

**Choice.** One entry maps an id to the time at which it passed, and another maps a timer's tag back to the id. Because the time of
passing is stored, and not a deadline, an upgrade's interval applies at once: an event compares with the new interval, and a timer that
comes too early sets itself again. An id has one timer however often it passes. `DropRepeatsTest` counts the state.
