# Seed 6213144: kept state lacks an input that survived

- **Found by** new seeds of the simulator, at the end of the last checks of 0.6.0.
- **How it showed.** After a loss with `--keep-state`, `KeptStateCounts` found one misplaced input that was still in Kafka and not in the state. That check had erred for [another seed](seed-6002294.md), so it may here.
- **Cause.** It was not traced, and no fix was tried.
- **Test.** `SeedsTest` replays the seed, and is expected to fail. A change to the engine's timing can take its trigger away.
