# Backlogs and a writer's heap

## The problem

`chaos --job operators` had [failed at its default rate](outside-check.md#failures): output did not resume within 120 s, and once two workers ended without a word.

On our 8-core VM, 0.2.0 passed seed 712, so this machine is faster than those were. Even so, one worker had 96 MiB of live objects on a heap of 128 MiB. Held to five of the
cores, the same seed failed as reported, with a worker 191 s behind. We did not run seed 822 on 0.2.0, since that run failed to bind a port.

## The trace

We expected quadratic rehearsals, since the dead workers' logs ended in them. In two profiles of 12 s from workers that were behind, rehearsing events took 9% of the
event loop's samples, and `Scout` under 8%. The collector's pauses took 3.0 and 3.6 s of the 12, in about 160 pauses each.

- The live heap was 70 to 91 MiB. Agendas had 8 MiB for each lane and as much again to borrow, output 4 MiB for each partition, and fetches 16 MiB. None of those knew the heap's size.
- A timer that is alone in its millisecond takes about 300 bytes, and one worker had 84,000 such moments.
- G1 missed its goal of 5 ms at any size, so it went down to one young region, and marked the old ones all the time.

With a full heap, 0.2.0's handler of uncaught errors ended a test process with status 1 and no output, since logging needs heap. That fits the silent deaths, which we did not see
again. `Crash` now has a message that is made beforehand.

## What changed

Each writer has budgets that are shares of its heap, for all its lanes together. A fifth of a small heap is kept for young objects. These are single runs of seed 712 on five cores,
traced in the same way. The run with the budgets alone failed to bind a port, so we cannot say what each change gains by itself.

| | 0.2.0 | Budgets, no scout, and the young fifth |
|---|---|---|
| Output resumed after the first 20 faults | Not in 120 s | After 71 s |
| The collector's processor time for each second of the event loops' | 0.8 s | 0.35 s |

The compiler is now the largest cost beside the event loops. In a later run of seed 822 the workers' optimising compiler took 256 s and their loops 213 s, since `chaos` keeps starting new processes.

## The scout

`Scout` read the lane a second time for each cursor of a takeover, and [had been suspected](takeovers-at-scale.md) of slowing large ones. `AgendaSearch` already did its other half.
`ColdTripsTest` counts trips for a replay of 30,000 events that need 52,938 cold cells, two in turn for each new key.

| Looking ahead | Trips | Reads |
|---|---|---|
| `Scout` | 18 | 158,103 |
| A detour of 1,024 records alone | 60 | 156,836 |
| **A detour that goes on to 8,192 while cells are in the store** | 8 | 155,188 |

Those are from before detours learned to extend themselves for fresh events. Since then the test holds the trips below 15. In it the cursor has all of the lane's bins. With few of them, the
scout saw further than a detour does, and we have not timed a takeover from a slow store without it.

A smaller budget puts more timers in pages, where rehearsals did not see them. With 1 MiB for agendas the test's backlog took 357 trips, and 153 once rehearsals brought the next pages back,
which is as few as with no pages.

## The operators job now

`tidewater chaos --job operators --seed N`, with 50 faults at the default rate, on the same VM with all eight cores. Under 0.1% of the time was stolen. The limit is 120 s.

| Commit | Seed | Output resumed after | Inputs | Result |
|---|---|---|---|---|
| 0.2.0 | 712 | 20, 12 and 5 s | 1,121,459 | Passed |
| Just before `737195b`, with the young fifth | 822 | 25, 50 and 33 s | 1,311,113 | Passed |
| `5783486` | 712 | 25, 36 and 17 s | 1,647,165 | Passed |
| `5783486` | 822 | 25, 50 and 13 s | 1,150,635 | Passed |
| `5783486` | 3101 | 15, 19 and 14 s | 1,159,346 | Passed |
| `5783486` | 3102 | 15, 40 and 6 s | 1,378,814 | Passed |
| `5783486` | 3103 | 36, 12 and 35 s | 1,355,449 | Passed |

So on eight fast cores the new code resumed no sooner than 0.2.0 did in its one run. Other changes lie between the two, and a second small cluster ran during the end of 712. Some runs began while the last was being checked. The most live heap that we
sampled in the run of 822 was 58 MiB.

## The smallest worker

`experiments/backlogs/run` has three workers of 300m with one thread each, whose heaps are 100 MiB, and 500 MB of the fleet job's state. It samples the live heap about every 25 s. These runs are of
`5783486`, on a busy machine of 32 cores. In each, all workers lived and `verify` passed.

| Case | Inputs | Most live heap |
|---|---|---|
| Stopped for 3 minutes at 25,000 events/s | 8,747,653 | 33 MiB |
| 75,000 events/s with late bursts, for 3 minutes | 14,506,129 | 30 MiB |
| Constant moves for 4 minutes: 18,177 handoffs of a bin | 2,900,424 | 33 MiB |

Under the moves, a worker with 557 bins had 33 MiB after two minutes and after four, and no closed bin stayed on the heap. The storm did not overload that machine. 0.2.0 survived the first case too,
with 30 MiB, since it no longer keeps a block for each cold read's answer. Large answers were still unbounded there, which `ColdReadBoundsTest` now covers.

## What is not bounded

- All of a bin's timers or exchange records of one millisecond are on the heap while they are applied. Bounding that needs a sort on disk.
- Each reader may hold one batch, of up to about 1 MiB, beyond the budget for fetches. Dropping an idle reader's batch would bound that, at the risk of fetching it for ever.
- Suspects and decisions are bounded by count, and the indexes of runs grow with state.

## The budgets in 0.5.0

A worker estimates its bins when it starts. It divides `bins` and their standbys by `expected-workers`, or by a quarter of `lanes` if that is more.

The heap beyond 24m is divided among the threads. Of its part, each may use a fifth for timers, open windows and waiting records, a seventh for
followers' output (at most 128m), a twelfth for unacknowledged output, and a twelfth for fetching ahead (at most 16m). Cold reads take up to an
eighth of the size of its cache, and at most 32m. A backlog therefore slows a worker, and does not fill its heap.

Two things are outside those budgets: the timers, exchange records or waiting events of one millisecond while they are applied, and one batch of input for each
checkpoint that is being replayed. Each page of timers that has left the heap also keeps about 70 bytes there. A node whose heap does fill says so as the last line of its log.

State's files also take page cache, up to half of the machine's remaining memory. Beyond that they bypass it.
