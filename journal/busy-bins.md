# Cost follows busy bins

**Problem.** M3, a drain of 100,000 bins, did not end ([K2-24](bugs/K2-24.md)). At 10,000 events/s, writing each frontier into each bin took 22% of the old owner's samples and 20% of the
destination's. Judging every waiting replay check in every cycle took another 19% there. The leader spent 16% on reading each step's progress from the ledger, bin by bin.

## Each change

The shares are of a writer's samples, in one profile before and one after. Both runs were on four overloaded cores, and neither ended.

| Change | What it gained by itself |
|---|---|
| A cursor keeps its reported frontiers, and a tenure reads them when it needs them. The reports' rest is gone. | Reports fell from 26% to 10% on the owner, and from 23% to 10% on the destination. Most of the rest is sending them. |
| A replay check wakes on its bin's output or its cursor's time. | 19% to 10%. The rest included bins whose time had come but whose timers had not fired. Those now take turns, which was not profiled again. |
| Marks and checkpoints remember which bins had nothing new. | Visits in 20 idle seconds, with 1,600 bins in the first stage: 64,800 without it, and 0 with it. With 16 bins they were 648. |
| Load reports, the checks for damage, `Stillness` and the followers' survey go by bitmaps of changed bins. | They are part of that 0, and were not counted one by one. `Worker.tend` stayed at 6% on the owner. |
| A takeover's replay waits for one that is under twice as far behind. | In `SharedReplayTest`, eight checkpoints cost one reading of the lane's 10,000 records. Apart they would read 66,000 (arithmetic). |
| A checkpoint that waits for its cursor remembers a bin that it can take. | The search was 9% of an overloaded destination. Not profiled again. |
| A step has up to 1,024 bins, within a hundredth of its stage's bins and load. | About 100 steps in place of 392. |
| The leader reads a step's progress again only when the lane's tenures may have changed. | Not measured alone. |
| An agenda gets its maps on first use, and a tenure keeps three fields of its cut. | About 200 bytes for the maps, going by a histogram from before. Not measured after. |

An event pays one more test of a field in its `Holding`, which was not timed.

## Whole runs

Each is one run of `bench M3 --rate 5000 --vehicles 100000 --state 100m --linger 20ms --extra-warm-up 10 --seconds 10`. Brokers, coordinators, workers and load shared four cores
with other work, at a load average of 70 to 270. The destination was a standby already. The later builds also have other work on the event's path.

| Build | Drain, s | Thread CPU during it, s: owner, destination, leader | Output |
|---|--:|---|---|
| Before | 99 | 30.9, 40.2, 31.7 | Right |
| With steps of 256 bins | 71 | 18.5, 23.4, 22.3 | Right |
| With longer steps, on the busiest machine | About 99 | 22.5, 24.2, 18.6 | Not checked, since we stopped the run too early |
| With longer steps | 58 | 14.2, 20.6, 12.5 | Right. The destination was evicted once before the move |

**This does not show that M3 is met.** The old build ends this light case too, and the latencies mean nothing. At 10,000 events/s a writer got a third of a core, and we stopped
all three runs unfinished: the old build's after 300 s, and two of partial builds. The full size was not run.

## What we chose against

- **One time for all of a cursor's reports,** as a prototype had. A cursor's frontier falls back when slower bins join, and those would take on a time that was never reported for them.
  `ReportedFrontiers` keeps the few peaks instead.
- **Exactly one catch-up cursor.** A warm standby would then wait for a bin that went back to the lane's start. Followers of moves have always shared one.
- **One step for a whole lane, handed over in portions.** A step shows one planned time and one cut, and a longer handoff delays all of its keys.
- **Marking only changed bins.** A takeover scans the sinks from its oldest mark, so idle bins need marks while their lane moves.

## What is left

- In a lane that moves, idle bins still take their turns in marks and checkpoints, and every bin is checkpointed each minute. Avoiding that takes a manifest that refers to its base.
- Load reports still carry idle bins, 2,048 a second. `status` and `LaneLedger.groups` go over arrays of all bins.
- An idle bin still has its `Agenda`, its `WindowTables` and its own arrays of counts.
- A writer takes up all bins of one ledger record in one cycle. In two of five runs, a new worker that was given 112,500 to follow was evicted for not reaching the log. That did not happen
  in the two runs of the old build. We did not trace it.

## What the upkeep looks at in 0.5.0

| Work | Looks at |
|---|---|
| Frontier reports | No bin. A cursor keeps its `ReportedFrontiers`, and a tenure reads them when it ends. |
| Replay checks | A bin whose output has decided its check, or whose cursor has reached the time of its cut (`CheckAlarms`). |
| Load reports | The bins that have changed. `BinCensus` keeps all bins' figures in arrays. |
| Checks for damage | New copies. It looks at all bins only when the backend has found damage or its disk fails. |
| Marks and checkpoints | No bin while the lane and its sinks stand still (`Unrecorded`), apart from a checkpoint each minute. |

In a lane that moves, idle bins still get their turns of marks and checkpoints, because a takeover reads from the oldest of those. A turn has at most 1,024 bins.
A follower of such bins starts right after their turn, so that it has little to replay.
