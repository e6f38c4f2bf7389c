# stern-1: a cancelled rebalance took the place of a worker's refill

It was the rest of [berth-2](berth-2.md), and the fix of [helm-1](helm-1.md) caused it.

- **Found by** the outside test of the fix to berth-2.
- **How it showed.** A rebalance was cancelled before its start, which fell within a returned worker's wait. The worker stayed empty. Nothing was lost.
- **Cause.** A cancelled plan counted once its time had passed, so that a refill which an operator has stopped is not made again.
- **Fix.** The steps' outcomes tell whether the plan had begun. An operator's plan no longer counts if each step ended before the plan's time, or never started. That also covers a plan that was only saved.
  A refill counts however early it is cancelled.
- **Tests.** `ReturningWorkersTest.norDoesOneThatIsCancelledBeforeItsStart` and `oneThatIsCancelledUnderWayIsNotMadeAgain`.
