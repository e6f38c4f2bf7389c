# clocks-7: a few decisions still go by one node's wall clock

- **Open.** None of these has been provoked.
- **Found by** reading the code.
- **Where.** `Continuity` judges a hole in a compacted sink by it. `OfflineSavepoint` takes a slow clock for a leap of the job. `Intents`, `JobCreation`, `Migrator` and `BlockingLog` use it in commands. `FenceRepeater` uses the agreed clock, and forgets its fences if all clocks leap by a week.
- **Test.** None shows them. `WallClockTest` lists the classes that read the clock, and lets no other do so.
