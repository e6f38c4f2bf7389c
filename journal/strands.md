# Strands: only the cold key waits

## The problem

A bin numbered its output in one sequence, so one cold cell held up all of its keys. `bench --disk-stall 200ms` has the workers' disks answer nothing for 200 ms in every 4 s.
With `M2-40g --state 3g --worker-memory 1400m`, one bin's steady p99 was 179 ms with that stall and 39 without. The thread was 70% to 80% idle, and its account said that events were held by cells.
The same keys in 4,096 bins had 58. Those are single runs, four side by side on 32 processors.

## The options

| Option | Why it lost |
|---|---|
| Number records in the order in which they are sent, so that each key can pass | Ordinals would no longer follow from the input. The replay after a loss, `verify` and the consumers' rule all count on that. |
| Ordinals from input offsets | They have gaps, so a record that a loss abandons would never be replaced. |
| Ask the store when the disk is late | The newest runs are not there yet, and one read of those holds up the bin as before. |
| Give every job thousands of bins | It works, but each bin has files and an owner of its own. |
| **Strands: ranges of a bin's keys that number their own records in each sink** | Chosen. Every invariant holds as before, for smaller units. |

None of the first three was built. Exchanges and rejects keep one series, since a later stage waits for the cold event's time anyway. An event with such output waits for its turn.

## How many

We had planned 256. But 333 cold events a second block a fifth of those in one stall, so that 1.8% of that second's events wait over 50 ms. With 1,024 it is 0.85%, and with 4,096 it is 0.5% (arithmetic).
The case above ran three times, with three builds side by side on ten processors each. Figures are the scores' steady p99 and worst second, in ms.

| Strands | First | Second | Third |
|---|---|---|---|
| None | 232; 266 | 204; 234 | 176; 216 |
| 1,024 | 158; 215 | 85; 113 | 35; 63 |
| 4,096 | 159; 195 | 88; 108 | 24; 29 |
| The processors waited for their host, s | 2,362 | 1,133 | 443 |

The host was overloaded, and least so in the third. The first run's check was cut short, and the others' outputs were all right.
A job with the default 1,024 bins gets no strands. Its events pay a few more tests of fields, which were not timed.

## A bin of 40 GB

`bench M2-40g --set standbys=0 --disk-stall 200ms` ran once on 14 processors of a quiet machine. The store was on a disk, and the workers' files were in memory, so a read was slow only in a stall. Every output was checked.

| Scores, ms | Median | p99 | Worst second | Longest |
|---|--:|--:|--:|--:|
| Steady | 5.8 | 20.1 | 31 | 212 |
| The move, which took 185 s | 5.5 | 17.9 | 68 | 222 |

**The worst second misses its 50 ms.** The new owner's first 1,550 scores had a p99 of 72. Alerts and windows still wait for each stall, at 180 to 250 ms. All disks stalled together, and a destination that stalls alone delays a handoff. 10 GB was not run.

## What it costs: a hot bin's first handoff

`M2-1g --seeded` hands one bin with 50,000 events/s to its standby. This is the p99 of that second, in ms. These runs' checks were cut short.

| | No strands | 1,024 | 4,096 |
|---|--:|--:|--:|
| As first built, on the overloaded host | 70 | 162 | 184 |
| Reading held output back only to the cut | 86; 66 | | 127; 165 |

Nearly every chunk of held output has some strand's last record before the cut, so the new owner read all of it several times. We took that for the cause, and **it was at most a part.**
The destination still has one step of 77 ms in its upkeep. A cut has 8,195 boxed counts, which code that is not yet compiled unpacks, copies and compares. That is our next guess, and was not profiled.
Arrays of primitives in `Cut`, a start-up drill with strands, and no strands for sinks that only timers write to are the next attempts.

## Other rules that it needed

- A checkpoint needs level strands, and stops all passing to get them. It first gives a stall 500 ms to end. A handoff is not announced during one. Neither was timed alone.
- A bin whose strands stand at different times cannot be released, so nothing passes an input that waits for a decision, a table or a schema. An owner whose disk hangs for good is fenced, as one with unfired timers is.
- Another strand's output says nothing about a suspect. Otherwise an input that was cold and then hung could never be skipped.

## Does the simulator notice?

| Rule removed | First seed to fail | Caught by |
|---|--:|---|
| An event waits for the earlier ones of its strand | 8000001 | `OutputEqualsReference` |
| An event with output for an exchange waits for its turn | 8000019 | `OpenSendersAreAwaited` |
| A scan counts each strand by itself | 8000001 | `CutsAreTrue` |
| A follower holds each strand's output, before that code was rewritten | 8000013 | `SurvivorsCount` |
| A mark counts each strand | 8000000 | `MarksAreTrue` |
| Its own strand's output counts on a suspect | 8000479 | `OutputEqualsReference` |
| A replay after a loss is compared with its own strand's records | 8000413 | `SurvivorsCount` |
| An event waits for its key's timers; it passes no timer that may write to its sink; copies keep their order | None of 200 | |
| A scan's time does not count on a suspect | None of 150 | |

The rules for savepoints and for rejected inputs that a strand has passed were not tried. Of 32 whole runs with strands, 1008000009 had not caught up when its time ended, after four losses. The first sink that differed only lacked its end, and output was still flowing, on a log that takes three records at a time. It [ends rightly with more time](bugs/seed-1760000009.md).
