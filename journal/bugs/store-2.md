# store-2: A rebalance during a move was dropped as stale

- **Found by** the outside test of the fixes to the store.
- **How it showed.** While a `move` was emptying a worker, a rebalance towards it was rolled back at once, and the cluster ended with 32 and 0 bins.
- **Cause.** The plan counted on that move, and the check of [views-2](views-2.md) did not.
- **Fix.** It does.
- **Cost.** None.
- **Test.** `PlanningTest.aRebalanceCountsOnTheMoveThatIsEmptyingItsDestination`
