# K2-38: Promise 4 breaks in the move itself

**Open.**

- **Found by** the benchmark P1.
- **How it shows.** Two drains of 0.4 s raised p99 3.7 and 5.6 times, and one of 10 s raised it 1.07 times. Other cases break it too: threads that are 80% busy or have crowds of timers (K2-39), a large bin or an added worker (K2-40, K2-42), 100,000 bins (K2-41), windows' outputs (K1-33), and runs that were never traced (K1-32, K2-44).
- **Cause.** Probably that a quarter of all keys is handed to standbys at once, and each waits for two trips through the log. The other cases are not traced.
- **What was tried.** Steps to a standby are cut to 1% of a stage's bins, and `HandoffPace` lets 3% go each second while events flow. A drain of one worker in four then takes about 8 s.
- **Test.** `StandbysTest.aDrainToStandbysHandsOverAFewBinsEachSecondWhileEventsFlow` covers the pace. Latency itself is measured only by `bench`.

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
The CPU time includes all other fixes, and the longer drain. The bug stays open, since the other cases were not run.
