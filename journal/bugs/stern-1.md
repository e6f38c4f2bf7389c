# stern-1: a cancelled rebalance takes the place of a worker's refill

**Open.** It is the rest of [berth-2](berth-2.md), and the fix of [helm-1](helm-1.md) causes it.

- **Found by** the outside test of the fix to berth-2.
- **How it shows.** A rebalance was cancelled before its start, which fell within a returned worker's wait. The worker stayed empty. Nothing is lost.
- **Cause.** A cancelled plan counts once its time has passed, so that a refill which an operator has stopped is not made again. The ledger does not say whether it had started.
- **No fix was tried.** Cancelled plans that were made for later could be left out.
- **Test.** `ReturningWorkersTest.norDoesOneThatIsCancelledBeforeItsStart` is expected to fail.
