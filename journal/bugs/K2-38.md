# K2-38: Promise 4 breaks in the move itself

**Open.**

- **Found by** the benchmark P1.
- **How it shows.** Two drains of 0.4 s raised p99 3.7 and 5.6 times, and one of 10 s raised it 1.07 times. Other cases break it too: threads that are 80% busy or have crowds of timers (K2-39), a large bin or an added worker (K2-40, K2-42), 100,000 bins (K2-41), windows' outputs (K1-33), and runs that were never traced (K1-32, K2-44).
- **Cause.** Probably that a quarter of all keys is handed to standbys at once, and each waits for two trips through the log. The other cases are not traced.
- **What was tried.** Steps to a standby are cut to 1% of a stage's bins, and `HandoffPace` lets 3% go each second while events flow. A drain of one worker in four then takes about 8 s.
- **Test.** `StandbysTest.aDrainToStandbysHandsOverAFewBinsEachSecondWhileEventsFlow` covers the pace. Latency itself is measured only by `bench`.
