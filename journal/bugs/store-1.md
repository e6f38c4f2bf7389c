# store-1: Spare files fill a disk, and a move does not end

**Open.**

- **Found by** the outside test of the fixes to the store.
- **How it shows.** With `cleanup-interval = 1h`, 45 MB of state moved to and fro until a worker with no bins had a disk full of replaced state. The next move to it stayed pending. By the code, it waits for the second sweep.
- **Cause.** Since [K2-5](K2-5.md), a spare file goes only after sweeps have found the store whole. A full disk asks for no sweep, and the planner counts those files as room.
- **What was tried.** No fix is recorded.
- **Test.** `BackendTest.soTheyDoBetweenRareSweepsOfTheStore` is expected to fail.
