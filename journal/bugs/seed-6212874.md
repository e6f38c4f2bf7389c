# Seed 6212874: misplaced records are not forwarded

- **Found by** new seeds of the simulator, at the end of the last checks of 0.6.0.
- **How it showed.** The run ended with 75 records that had not been forwarded. Its shared tables had refused changes and an unreadable row.
- **Cause.** It was not traced, and no fix was tried.
- **Test.** `SeedsTest` replays the seed, and is expected to fail. A change to the engine's timing can take its trigger away.
