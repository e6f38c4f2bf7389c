# What each speed mechanism gains by itself

## The problem

A review of 0.1.0 counted a dozen mechanisms and 33 JVM flags that were there for speed. Half had only been timed together with other
changes, and none had a switch. One flag named a class of the fleet job. So nobody could say which could go.

## Method

`experiments/mechanisms` has a patch that turns off one mechanism at a time, the script, and every run's figures. The runs are of 9bce638, on
three virtual machines of eight cores, with files in memory. Each machine is compared only with itself, in three rounds whose order rotates.
Under 2% of their time was stolen, and every output was right.

| Trial | Is |
|---|---|
| Drain | A fifth of P1: 100,000 vehicles at 50,000 events/s, and one of two workers drained |
| NEXMark | Query 5 at 20,000 events/s, with windows of 1 s every 100 ms. Two workers are drained in turn |
| Backlog | T1 at 0.6 of its size |

A first attempt at a third of P1 filled the machine, and every variant took seconds.

## Latency

Each cell has three runs. Latencies are p99 in ms, with the move.

| Machine | Without | Drain: scores | Drain: windows | Drain: cores | NEXMark | NEXMark: cores |
|---|---|---|---|---|---|---|
| 1 | Nothing | 31, 96, 24 | 319, 623, 461 | 1.76, 1.72, 1.60 | 59, 185, 77 | 1.22, 1.48, 0.90 |
| 1 | Events passing timers | 93, 114, 103 | 283, 240, 205 | 1.79, 1.66, 1.58 | 65, 111, 123 | 1.38, 1.20, 1.33 |
| 1 | `BulkScheduler` | 25, 44, 74 | 338, 420, 434 | 1.50, 1.75, 1.77 | 102, 126, 121 | 1.30, 1.18, 1.36 |
| 1 | `FollowerPace` | 35, 37, 46 | 586, 424, 700 | 1.69, 1.77, 1.84 | 168, 172, 101 | 1.32, 1.41, 1.20 |
| 1 | `BurstWindow` | 38, 49, 50 | 463, 451, 500 | 1.56, 1.75, 1.71 | 157, 92, 288 | 1.06, 1.08, 1.27 |
| 1 | `PagePreparer` | 28, 55, 30 | 420, 436, 444 | 1.64, 1.72, 1.60 | 155, 71, 70 | 1.42, 1.20, 1.24 |
| 2 | Nothing | 67, 34, 30 | 537, 590, 492 | 2.02, 1.80, 1.76 | 233, 131, 166 | 1.94, 1.79, 1.84 |
| 2 | Three `dontinline` flags | 54, 42, 39 | 614, 717, 840 | 2.06, 1.88, 1.99 | 242, 210, 243 | 1.74, 1.71, 1.82 |
| 2 | Compiling timers early | 62, 44, 41 | 733, 532, 692 | 1.89, 1.89, 1.72 | 197, 175, 268 | 1.84, 1.66, 1.71 |
| 2 | Compiling the fleet's search early | 35, 48, 32 | 573, 676, 573 | 1.86, 1.82, 1.87 | 171, 262, 161 | 1.67, 1.55, 1.87 |
| 2 | `PerMethodTrapLimit=0` | 37, 48, 35 | 438, 483, 344 | 1.76, 1.88, 1.55 | 222, 187, 131 | 1.55, 1.69, 1.29 |
| 2 | ZGC, with G1 in its place | 43, 34, 37 | 541, 938, 461 | 1.94, 1.94, 1.83 | 139, 221, 121 | 1.82, 1.83, 1.72 |
| 3 | Nothing | 66, 36, 38 | 610, 481, 444 | 2.10, 1.80, 1.79 | Not run | |
| 3 | Thread priorities | 51, 42, 32 | 844, 664, 469 | 1.90, 1.94, 1.74 | Not run | |
| 3 | `PerfDisableSharedMem` | 80, 49, 26 | 463, 477, 397 | 1.90, 1.88, 1.74 | Not run | |
| 3 | Compact object headers | 94, 36, 67 | 1,098, 709, 367 | 2.06, 1.86, 1.78 | Not run | |
| 3 | `AlwaysPreTouch` | 36, 34, 30 | 518, 379, 778 | 1.96, 1.95, 1.79 | Not run | |

One cell is a control. NEXMark does not load the fleet's search, so that flag cannot matter there, and yet one run went from 131 to 262 and
another from 1.79 cores to 1.55. **Three runs on these machines cannot tell a factor of 1.5 in p99, or 15% in CPU, from noise.** Only the passing of
timers stands clear of it.

## Cost

| Without | Thousands of events per CPU-second | With the brokers | An earlier series at d79f985, against 193, 245, 239 |
|---|---|---|---|
| Nothing | 207, 231, 226 | 117, 148, 142 | |
| `CellPrefetcher` | 199, 177, 158 | 112, 110, 111 | 120, 165, 179 |
| `Stride` | 131, 125, 134 | 71, 67, 72 | 131, 143, 140 |
| Compiling late, on few cores | 89, 181, 169 | 50, 109, 111 | 165, 178, 213 |
| Rarer checkpoints in a backlog | 179, 212, 154 | 109, 127, 97 | Not run |

The earlier series was the same script on six other machines, and only a summary of it was kept. Without passing timers the drain took 373 to 459 ms
there, against 46 to 63, before windows had tables. It also had a trial with state beyond memory. Without `Detour` that handled 43,000, 61,000 and 54,000
events per CPU-second, against 59,000 to 83,000, and without `Spill` it wrote twice the bytes. No other mechanism stood out from the noise.

`HeartbeatEcho` was not timed: it decides who is evicted, and is on no event's path. `Scout`, [forecasts](forecasts.md) and `Leeway` were deleted before, and the
store's queue replaced `RightOfWay` and `Congestion`.

## Decision

| Mechanisms | Fate | Why |
|---|---|---|
| Passing timers, `CellPrefetcher`, `Stride`, compiling late, `Detour`, `Spill` | Kept | Each gains in every round that was kept. Passing timers costs windows about 200 ms. |
| Rarer checkpoints in a backlog | Kept | It gains in every round, in any backlog. It also gives T1 the 10 s that Flink has there. |
| `BulkScheduler`, `FollowerPace`, `BurstWindow`, `dontinline`, compiling timers early | Kept, on weak evidence | The median is worse without each, in both jobs, but within the noise. |
| Thread priorities, `PerfDisableSharedMem`, compact headers, ZGC | Kept, unproven | They are for short cores, a slow disk, a small heap and a large one, and these trials had none of those. |
| `PagePreparer`, `PerMethodTrapLimit=0`, `AlwaysPreTouch` | Deleted | No gain in either series. The second costs CPU in five pairs of six. |
| Compiling the fleet's search early | Deleted | No gain, and it favoured one job. A job that wants such a flag can give it in `java-options`. |

The four were then removed together from 6e7effc, and P1 was run at full size on 32 cores, in turn, with a standby for each bin. Every output was right.

| P1 | With them | Without |
|---|---|---|
| Scores, steady → with the move | 18.3 → 23.8, 23.0 → 23.7, 18.7 → 21.8 | 16.3 → 20.0, 17.5 → 20.2, 17.8 → 19.1 |
| Worst second | 52, 63, 67 | 70, 48, 57 |
| Alerts | 54, 57, 48 | 43, 47, 43 |
| Vehicle windows | 942, 1,327, 684 | 688, 504, 569 |
| Fleet windows | 1,245, 1,860, 905 | 922, 651, 848 |
| Engine cores | 4.48, 5.03, 4.54 | 4.37, 4.37, 4.31 |
| Seconds that the processors waited for the host | 20, 27, 2 | 7, 5, 5 |

Nothing was lost. The host was worse in two of the three old runs, so the gain is less than it looks, but the third pair shows one too.

## Wrong guesses

- That `PerMethodTrapLimit=0` protects the tail at a closing. It had been chosen in a trial that changed several flags at once.
- That small machines would do for this. They resolve costs, but a tail needs more runs than were made, or a larger machine.

## The speed mechanisms in 0.5.0

| When | Class | Does |
|---|---|---|
| Always | `state.memory.CellPrefetcher` | Remembers where each key's cells were, and loads them into the processor's cache a few events ahead. |
| Always | `RowPrefetcher` | Does the same for each key's rows of the windows that most events have lately fallen in. |
| Records have waited for a frontier | `AgendaLookahead` | Tells those two the keys that are due next, as `Lookahead` does for the records that a cursor is about to read. |
| A cell is not in memory | `Detour` | The event is abandoned until the read has finished. Other bins go on, also with the fresh records that come meanwhile, and the waiting bin's later records are rehearsed, each up to its first cold cell, so that their reads overlap. That is repeated for those that need more cells. |
| An input has read 1,024 cells or 4 MiB | `Step` | It reads further cold cells from the disk at once, since starting again might never end. |
| A timer's or a waiting record's cell is not in memory | `AgendaSearch` | Rehearses the next ones of all the cursor's bins, for as long as that finds cold cells. |
| Memory is short | `state.cache.Spill` | Writes out the changed cells that have gone cold. Busy ones wait for a checkpoint. |
| Windows close within two seconds, and have stopped changing | `Draft` | Works out their outputs early. The closing sends a drafted output if the window's total is still the same, and runs the job's code otherwise. |
| Timers are near | `Preparation` | Sorts the next second's timers, so that a key's can be found at once. |
| A crowd of timers is due | `Dispatcher`, `KeyTable` | Lets events pass them wherever that changes no sink's order. That is so for every output which no timer can feed. Sealed rows are simply ignored, and a window's cell says when it closes. With other timers, each event looks up its key's and runs them first. |
| The cluster is large | `Beat`, `kafka.Cadence` | Has all writers fetch at the same moments, and send what a fetch has led to in one request. |
| Timers' output leaves | `kafka.BurstWindow` | Limits how much of it is in flight to each broker, so that events' output does not queue behind it at the brokers. |
