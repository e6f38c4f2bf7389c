# Forecasting a closing

Forecasts were [removed in 0.2.0](true-state.md#forecasts-went-too).

## The problem

In L1 the vehicle windows' p99 was 110 to 159 ms and the fleet windows' 165 to 223 ms, against 50. Each thread has
25,000 timers for one millisecond, and their records then cross an exchange.

Temporary timestamps in the cursor gave this for the later closings of one run, pinned to 12 processors of a shared
machine (df4e324). Times are from the closing time.

| Step | Takes or ends at, ms |
|---|---|
| The lane's time passes the closing | at 0 to 5 |
| Running a thread's timers | 32 to 64 |
| With the events and the log's requests in between | until 67 to 132 |
| The frontier reaches the exchange | 4 to 21 after the last thread |
| Applying the exchange's records, bin by bin | 14 to 53 more |

A profile of the timers was flat. The largest parts were cache misses on entries and cells, and Protobuf. Sorting was
already done ahead, but looking for something to sort took 7% of the writers' time.

A fleet window waits for all of this, although it holds none of the closing's records. Its timer is for the same
millisecond, and an exchange fires timers only when its frontier has passed their time.

## Attempts

One run each, pinned to 12 processors of a shared machine, with every output checked. *Half* is L1's load for each
thread on two workers, which leaves processors to spare. Other work on the machine varied, so only the trace's figures
compare well.

| Change | Trace | Vehicles' p99 | Fleets' p99 |
|---|---|---|---|
| None | | 124 | 175 |
| Run the timers ahead to no effect. At their time, commit the kept cells and output (d2a8ad7) | Committing took 25 to 47 ms, nearly as long as running had | 102 | 133 |
| Keep only the output. Send it for all bins first, and run the timers afterwards (7b50f21) | All sent by 31 to 71 ms | 82 | 142 |
| The same, with a compiler that never leaves out a branch (`PerMethodTrapLimit=0`) | No better | 113 | 223 |
| The same, at half | Of the first 50 ms: 7 sending, 8 on void forecasts, 10 on timers that events passed, 8 in the log | 88 | 135 |
| Renew void forecasts. Give the silent runs short slices, and an exchange's intake long ones. Let busy bins borrow heap. At half (c0f20ab) | All sent by 16 to 39 ms | 42 | 50 |
| The same, at half, once bursts were paced by round trips | | 49 | 57 |

The first was a wrong guess: the cost of a timer is mostly its cache misses, and a commit has those too.

An exchange also applies every bin's timers for a time before any bin's records for it.

On the quiet VM, `trial L1 --seconds 20` at 0a2a7ca:

| Run | Scores' p99 | Vehicles' p50 and p99 at each closing | Vehicles' p99 | Fleets' p99 |
|---|---|---|---|---|
| 1 | 13.2 | 48 and 92; 70 and 105 | 104 | 106 |
| 2 | 12.5 | 38 and 68; 44 and 75 | 75 | 84 |

**Both are still missed.** Three more runs of the full case, pinned on the shared machine at c82bdf3, narrow it down:

| Run | Vehicles' p99 at each timed closing | Fleets' p99 at each |
|---|---|---|
| 20 s | 91, 68 | 102, 78 |
| 20 s, with Tidewater's own consumer | 111, 51 | 152, 65 |
| 50 s | 158, 67, 62, 55, 64 | 189, 93, 90, 78, 73 |

So Kafka's consumer is not the main cause. The first timed closing is the slowest. Our guess is code that is still
being compiled, and a burst window that has yet to open. Later closings are still slower than at half, which has half
the records for the same brokers.

## What makes it safe

A timer reads only its key's cells. A forecast is made only for a key's one timer in that millisecond, any input of
the key makes it void, and so does an upgrade. The later run has the same cells, so it has the same result. Nothing of
this is stored. With the voiding taken out, 16 of 200 simulated seeds failed.

It costs a second run of each forecast timer, only on a lane that is level with the present. Forecasts are limited to
the agenda's share of the heap, which is about 40,000 for a lane, and up to four times that where
[lanes are few](move-latency.md). Further timers run as before.

## Rejected (reasoning)

Firing an exchange's timers when its frontier *reaches* their time would free the fleet windows from the closing
altogether. But a handoff's agreed time and a late upgrade's start are both defined by that frontier, so logs that
exist would replay differently.

## A lost record, found on the way

Seed 5201396 at bc82140 lost an exchange record. An old owner ran past its agreed time, held that output back as it
should, and reported its cursor's frontier before the handoff had stopped the bin. The exchange then took the
successor's record for a repeat. Long strides had opened that gap. It was open before too, for an
exchange that only events write to, while the moving bins still had timers due. Frontiers are now capped at the agreed
time until the bins have stopped.

The simulation had met this once in some thousand seeds, and without the cap 600 others pass. So `HandoffFrontierTest`
sets up both cases by hand. Both fail without the cap. The one with timers also fails at the first release, `df4e324`,
which reports a frontier of 502 for a tenure that ends at 501.
