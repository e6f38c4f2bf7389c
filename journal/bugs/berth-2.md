# berth-2: a rebalance for later took the place of a worker's refill

- **Found by** the outside test of the fix to [helm-1](helm-1.md), which caused it.
- **How it showed.** `rebalance --start +8h`, given while a returned worker waited for its bins, left that worker empty.
- **Cause.** Any applied rebalance with a step to the worker counted as its refill.
- **Fix.** Only plans whose time has come count.
- **Test.** `ReturningWorkersTest.aRebalanceForLaterDoesNotTakeTheRefillsPlace` failed before the fix.
