# Job code sees only true state

## The problem

At 37ff8eb the built-in join hung every worker in turn after one kill, or as soon as its state passed memory. A review found
it by reading, and a script with 500 keys and ten waiting values each showed it.

While one input waits for a cold cell, the engine *rehearses* later ones, so that their reads overlap. A rehearsal read a
cold cell as absent and went on, in order to find all of an input's cells in one pass. The join counts down through tickets until
it has found as many values as its counter says. With the counter in memory and one value not, it never ends. Any code that
trusts two cells to agree has that fault, so mending the join would have been no fix.

## Options

| Option | Job code can meet | Overlap of cold reads | Verdict |
|---|---|---|---|
| Read cold as absent (37ff8eb) | State that never existed | All of an input's cells in one trip | The fault |
| Stop at the first cold cell | A timer twice, or an event before its key's due timers | One trip for each cold cell of an input, many inputs at once | Not enough |
| **The same, and rehearse only what could have come next for its key** | Only a history that the job could really have had | The same | Chosen |
| Stop at the first read, cold or not | No state | Only an input's first cell | Rejected by reasoning: the fleet job's first cell is always warm, and its second is the cold one |
| No rehearsals | No state | None | Rejected by reasoning: a replay would pay a round trip to the store for each cold event |

The second option was our first plan, and the review's. Reading the callers showed what it leaves. `DueRunner` rehearsed timers
that had already run early, and a key's second timer without its first. `Detour` rehearsed an event although its key had timers
due, and at a time earlier than its bin had reached. Each is a state that no real run has, and a loop that drains a queue
"until my entry" would hang on it.

So an event is now rehearsed at its bin's own time, and only if its key has no timer due. Of a bin's timers and waiting records,
only each key's first is. A rehearsed event can still be one whose predecessor has not run. That is a possible history, since
input is arbitrary, but it is not the real one. So nothing that happens in a rehearsal may count against its input.

## What it costs

An input with N cold cells now needs N trips, and its code runs N times. For a join with a thousand waiting values that is a
thousand trips to the store, one after another. `Context.expect` lets code name entries before it reads them, and the join uses it.
An attempt starts at most 256 such reads, which bounds the memory that waits.

## Forecasts went too

A [forecast](forecasts.md) ran a timer early on true state, but its output was sent before the timer had committed, and the later
run's output was thrown away unseen. That had lost a record once, and it hid any difference between the two runs. It had brought
windows from 124 to 82 ms at 100,000 vehicles, against a target of 50, and it covered too few timers to matter at the fleet's size.
The sorting ahead that came with it runs no job code, and stays as `TimerSorter`.

## Cold reads that followed each other

`chaos --job operators --seed 712 --faults 50` failed after 20 faults, because output did not resume within 120 s. Two workers
with about 250 MB of state each were 80 to 130 s behind, at 760 and 1,650 events a second, and only 50 to 60% busy.

We guessed that the rule above was to blame, since an event's second cold cell was no longer found ahead. That was the smaller
part. We counted who started each cold read. In three spans of 5 s on a worker that was behind, timers started 15,596 in their real
runs, and events 1,965. A real run's read stops the cursor for a trip, which takes at least one duty cycle. Memory was not
full in those spans, and no page of an agenda was cold.

Timers were rehearsed only along with others of the same bin and millisecond, unless a takeover's `Scout` was at work. That suits
windows, which close together. A timer that removes an expired value is due alone, and its cells are the coldest of all.

`ColdTripsTest` counts trips for a backlog of 30,000 events on 1,000 keys, which needs about 44,700 cold cells. With no cold
cell, the job makes 374,851 reads.

| Change | Trips | Reads, with rehearsals |
|---|---|---|
| None | 36,710 | 635,977 |
| A. A detour rehearses its cold events again | 31,402 | 674,677 |
| B. `AgendaSearch` rehearses each key's first entry of the next 5 s, across bins | 6,480 | 700,674 |
| A and B | 1,685 | 739,799 |
| B, and C: built-in operators' later timers too (`OwnTimers`) | 4,895 | 735,474 |
| **A, B and C** | **153** | 774,515 |
| The same, without noting which entries have found all their cells | 155 | 986,590 |

A and B start only when a real run has had to start a read itself. A timer or a count of cycles would repeat the work while
the same reads are still under way. Warm inputs reach none of this code.

C keeps the rule. A key's second timer may not run job code before its first, but a built-in operator's timer calls none, once
what it emits is dropped. A job's own timers still get only B.

We did not build two other ideas. Fetching all of a key's value states would not help, since the cold cells here are map entries.
Nor would `Context.expect` in the library's timers, since one cell holds the name of the next.

With these changes the same command passed all 50 faults, on 8 cores of a machine that was busy with other work. Output resumed
37, 78 and 11 s after the faults paused, against the limit of 120.

We then counted again, in a run of the same seed that we ended after 30 faults. Before, a worker that was behind had 10,000 to 14,000
reads answered in 5 s, and the first stage's real runs started 48% of them. Now three such spans had 51,000 to 63,000, of which they
started 2 to 5%. In one of these the thread found memory full in 181 of its 465 cycles, which may be the next limit.
