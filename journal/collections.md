# Lists, cleared maps, deleted timers and collected windows

## The problem

A team that came from Flink found no list state, no way to clear a map and no way to delete a timer. Keeping a window's values in a list took quadratic time, since each value rewrote the total.

A bin's cells are found by the hash of their whole names, so the storage engine cannot list one key's cells. All four features are therefore built from entries and timers, in `api`.
The engine, checkpoints, savepoints, `JobTester` and `verify` needed no change. Only the chosen options below were built.

| Need | Option | Verdict |
|---|---|---|
| A list | Chunks of elements | Each add rewrites a chunk, and a time to live cannot take single elements. |
| | **A cell for each element, and one for their range** | Chosen. Expiry takes the oldest first, so a binary search finds the start, and nothing else need know of it. That is why an element cannot be replaced. |
| A map to go through | An index for every `MapState` | It adds two writes to each new entry of every job, and stored maps lack it. |
| | A third kind of map, with an array of its keys | It would repeat what the sorted map does, to spare keys a `compareTo`. |
| | **`clear` and a time to live for the sorted map** | Chosen. An entry that expires leaves the index, whose pages never expire. |
| A deleted timer | Taking it out of the agenda | Agendas are paged, so that needs a note or a search on disk too. |
| | A mark for each live timer | A running function could not adopt it, since its stored timers have none. |
| | **A note for each deleted one** | Chosen. Deleting also sets the timer, so every note is sure to be removed. |
| A window's values | A list state for each window | It takes a cell for each value, and a second operator for sessions. |
| | **The ordinary operator, whose total is the last kibibyte of values** | Chosen. Full pages are written once. A small window stays one cell. |

## Measurements

`experiments/state-codecs/run` has one key gather so many values, and then read and remove them all. It drives a worker's `BinRunner` with cells on the heap, so Kafka, the storage engine and cold cells are left out.
Every result is checked. These are the thread's µs for each value, as the range of three runs on a quiet AMD EPYC machine.

| Values for the key | 1,000 | 10,000 | 100,000 |
|---|--:|--:|--:|
| A window whose total is a list, as before | 15 to 16 | 96 to 99 | Not run |
| `collect` | 1.4 to 1.7 | 1.1 to 1.6 | 1.2 to 1.6 |
| `collectSessions` | 1.0 to 1.8 | 1.0 to 1.6 | 1.0 to 1.9 |
| `ListState` | 1.7 to 2.3 | 2.0 to 2.2 | 4.1 to 5.0 |
| The same with a time to live | 3.6 to 5.2 | 3.7 to 5.5 | 5.9 to 9.6 |
| `SortedMapState` | 5.2 to 5.6 | 6.6 to 7.0 | 8.5 to 10 |
| The same with a time to live | 6.4 to 9.2 | 8.6 to 12 | 13 to 16 |
| A timer that is set and deleted | 2.2 to 2.6 | 1.8 to 2.2 | 2.7 to 3.4 |

Collecting is flat. The cases with a cell for each value cost up to twice as much at 100,000, presumably because those cells outgrow the processor's caches. That was not traced.

## What the tests found

`CollectionsTest` compares each feature with the JDK's collections, and the simulator's run with everything has a model of its own.
`chaos --job operators` has them too. Its first run, with all kinds of fault on four starved cores, fell six minutes behind, reported checkpoints that stayed damaged, and was stopped before its check.
A second run had fewer kinds of fault, one at a time, and under a third of the load. It passed its 20 faults and 2,044 handoffs, with about a million outputs of these operators.

`key` first showed a Protobuf message by its Java fields, although its unit test passed. A jar that uses Protobuf gets its own copy of that library, whose `Message` is another class.
Only the scene with a real jar showed that. The code that shows a value now runs in the job's loader.

## What is left

- `key` cannot show a plain `MapState`, for want of a list of its entries.
- `runningWindow` and `sessionsByOwnTime` have no collecting form, so a list in their totals still takes quadratic time.
- A collected window whose result is rejected leaves its pages behind.

Erasing a key lacked the same list, and [got a search instead](erasure.md).
