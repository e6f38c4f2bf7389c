# K2-38: Promise 4 breaks in the move itself

**Open.**

- **Found by** the benchmark P1.
- **How it shows.** Two drains of 0.4 s raised p99 3.7 and 5.6 times, and one of 10 s raised it 1.07 times. Other cases break it too: threads that are 80% busy or have crowds of timers (K2-39), a large bin or an added worker (K2-40, K2-42), 100,000 bins (K2-41), windows' outputs (K1-33), and runs that were never traced (K1-32, K2-44).
- **Cause.** Probably that a quarter of all keys is handed to standbys at once, and each waits for two trips through the log. The other cases are not traced.
- **What was tried.** Steps to a standby are cut to 1% of a stage's bins, and `HandoffPace` lets 3% go each second while events flow. A drain of one worker in four then takes about 8 s.
- **Test.** `StandbysTest.aDrainToStandbysHandsOverAFewBinsEachSecondWhileEventsFlow` covers the pace. `LatencyInMovesTest` has the cases of [K2-39](K2-39.md), K1-33 and [K2-42](K2-42.md) in simulated time. No test of P1's own case is expected to fail, since it has held with the pace.
  We looked for the other cases in the simulator, with drains of 1 to 256 bins to standbys, packets that take 1 or 5 ms, and workers that wait up to 100 ms for a processor. In 13 such runs, p99 in the move alone was at most 1.52 times the steady one.
  So the trips through the log did not break the promise by themselves, and what does so on real machines is not known.

## P1 with the pace

0.3.0 (83441dd) and 0.4.0 (9717436) ran in turn on an otherwise idle machine of 32 cores, whose host had other tenants. Every output was checked. Latencies are p99 in ms.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Scores, steady | 45.8, 19.6, 20.1 | 19.2, 18.3, 19.2 |
| Scores, in the move alone | 42.8, 45.6, 27.5 | 20.5, 20.4, 21.0 |
| The drain, in s | 0.29, 0.29, 5.48 | 7.98, 8.25, 9.29 |
| Alerts | 50.9, 43.3, 44.0 | 44.3, 43.3, 48.1 |
| Vehicles' windows | 807, 786, 623 | 672, 639, 848 |
| Fleets' windows | 1,114, 1,147, 881 | 737, 684, 934 |
| CPU time of a run, median and range, in s | 1,490 (1,309 to 1,499) | 1,551 (1,547 to 1,670) |

The move's ratio was 1.07, 1.11 and 1.09 for scores, and at most 1.57 for another sink. The cost is a drain of 8 to 9 s.
The CPU time includes all other fixes, and the longer drain.

## P2 with the pace

`bench P2 --seconds 10 --extra-warm-up 10` ran on 0.3.0 (83441dd) and 0.4.0 (20195909) in the same way.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Seconds that the processors waited for the host's | 302, 25, 4 | 1, 23, 121 |
| Of 1,152 bins, those without a warm standby before the drain | 766, 264, 418 | 711, 940, 1,024 |
| Scores, steady | 117.8, 19.5, 19.5 | 22.9, 25.9, 39.9 |
| Scores, in the move alone | 327.7, 37.6, 36.9 | 37.4, 28.9, 260.1 |
| The drain, in s | 14.2, 5.3, 7.5 | 22.5, 26.4, 30.8 |
| Vehicles' windows, steady | 660, 490, 614 | 967, 950, 1,679 |
| Vehicles' windows, in the move alone | 2,196, 983, 639 | 2,834, 5,276, 4,686 |

The drain takes three times as long. Scores kept 2x in two runs of three with each release, and missed it in the run that the host disturbed most.
In 0.4.0, windows' outputs missed it in every run, at 2.8 to 7.2 times. No control run shows how slow they are on three workers without a move.
The bug stays open for them, and for the other cases. The runs of P2-timers are in [K2-39](K2-39.md), those of M3 in [K2-41](K2-41.md), and those of M4 in [K2-43](K2-43.md).
