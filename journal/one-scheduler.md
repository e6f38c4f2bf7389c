# Scores through a closing, in the fleet's true shape

## The problem

P1 is an eighth of the fleet: 500,000 vehicles, 250,000 events/s and four one-thread workers, of which one is drained. At 37ff8eb the
drain raised p99 from about 20 ms to 460. Nobody could say which part of a thread's work was to blame.

## The account

So each thread now keeps an account of its second (e5472e8). It reads the clock when its activity changes, and never for an event.
These are two seconds of one worker, in ms, after the drain and before it.

| Second | Events | Timers | Later stages | Upkeep and log | Idle | Log time until applied, p99 | Then until acknowledged |
|---|--:|--:|--:|--:|--:|--:|--:|
| With a closing, at about 83,000 events/s | 817 | 74 | 14 | 92 | 0 | 347 | 42 |
| Without, at about 62,000 | 331 | 7 | 12 | 110 | 542 | 9 | 11 |

**Our guess was wrong.** We took it that bulk work kept events from the thread. But timers and later stages had under a
tenth of it, and nothing held the events. The events themselves cost twice as much during a closing, 10 µs against 5, and filled the
thread. Each one looked for its key's due timer, ran it early and kept its output. That also left so little for the other timers that
the closing lasted for seconds, and so made more events pay.

## What each change gained by itself

Each pair of commits ran `bench P1 --seconds 10 --extra-warm-up 10` in turn, three times, with a new seed for each run and files on tmpfs,
on a 32-core AMD EPYC VM that ran nothing else. The changes were timed on top of 976c82e, and landed later. Every output was right. Figures
are p99 of scores in ms, steady and then with the move. *Wait* is the seconds that the processors waited for the host's.

| Change | Without it | Wait | With it | Wait |
|---|---|---|---|---|
| One scheduler (aa466db) | 33 → 260, 18 → 51, 21 → 42 | 43, 1, 19 | 23 → 211, 21 → 132, 25 → 48 | 9, 7, 5 |
| Sealed windows (fdd35f4), with the scheduler | 27 → 281, 21 → 67, 24 → 29 | 19, 5, 18 | **18 → 21, 16 → 21, 19 → 20** | 1, 5, 2 |
| The scheduler, with sealed windows | 37 → 27, 20 → 26, 19 → 23 | 6, 50, 41 | 18 → 20, 31 → 26, 25 → 24 | 16, 107, 38 |

Sealed windows are the gain. Their runs in the second row also had the quieter host, but the third row shows the same on a noisy one. In
their slowest seconds events took 280 to 630 ms, where they had taken 610 to 830, and the worst second's p99 fell from between 45 and
365 ms to between 28 and 32.

**The scheduler gained nothing in p99 that these runs can show.** Beside sealed windows it did lower the worst second's in each pair, from 42, 82
and 53 ms to 25, 40 and 32. It stays for that, and because it is one rule in place of four: `Leeway`, and three sets of
divisors. It was not timed on M3, which `Leeway` was made for, nor on NEXMark.

## Sealed windows without tables

We had meant to build a table of rows for each closing time, with no timer for each key. That needs a new stored format and a migration of
open windows. But a window's cell already holds its closing time, and its timer touches no other cell. So an event can ignore its
key's timers until it reads a cell whose time has passed, which only a late event does. It is then stopped, and takes the old path.

That holds only where every timer of the stage is a fixed window's, and no keyed function reads a window's results. Other stages are as
before. Timers still cost what they did, so **windows still take 1.5 to 2.2 s, against a target of 500 ms.** Tables, and totals combined
before the exchange, are what is left for that. Neither was built.

## What an event costs now

A profile of one worker at 83,000 events/s, on a loaded machine, was flat. The largest lines were all cache misses, and none was over 5%:
the cell index, a bin's next moment, the prefetch of cells, and the list of changes. An event takes about 5 µs here and 1.7 in a backlog
of 100,000 vehicles, against a roof of 0.55.

## Tried and not usable

We first traced on three 8-core VMs, for brokers, workers and load. Their tunnels stalled all workers together for 200 ms at a time, and
the median was 33 ms, so those two runs decided nothing. They ran with 2 GiB workers, and showed moved bins waiting for cold cells for
200 to 450 ms of a second. P1 gives its workers 4 GiB, as M1 does, so that wait is still to be looked into.

## Not timed, and so not in the product

A patch kept a closing, and lag that was there before a move, from halving the move's pace. P1's drains took 6 to 25 s without it.
Its rule for lag [went in later](relief-and-autopilot.md), and the rest is in `experiments/latency/pacing-by-harm.patch` at be7413a.
