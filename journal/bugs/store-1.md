# store-1: Spare files fill a disk, and a move waits

**Open.**

- **Found by** the outside test of the fixes to the store.
- **How it shows.** With `cleanup-interval = 1h`, moves to and fro fill a worker's disk with replaced files. The next move to it waits with "No space left on device". By the code, a lane that is damaged beyond repair does the same.
- **Cause.** It is new with the fix of [K2-5](K2-5.md). A spare file goes only after a later sweep has found the store whole, and a full disk asks for none.
- **What was tried.** No fix yet. That of K2-5 stays, since its bug lost state.
- **Test.** `BackendTest.soTheyDoBetweenRareSweepsOfTheStore` is expected to fail.
