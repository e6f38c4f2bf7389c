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
