# helm-1: A new leader undid an operator's move

- **Found by** the outside test of the operator's tools.
- **How it showed.** A worker restarted and was refilled, and an operator moved its bins away. After an election, an unasked rebalance gave it bins again.
- **Cause.** Spares count a writer's returns too, but only the leader knew that it had been refilled. [slices-1](slices-1.md)'s fix lasted for one term.
- **Fix.** Each try asks the ledger's plans. There is no refill once a rebalance has had a step to the writer since it came back, or an operator has moved bins off its worker.
  Plans for later do not count ([berth-2](berth-2.md)).
- **Cost.** A worker that an operator moves bins off before its refill waits for `rebalance` or the autopilot. The ledger keeps 256 plans or 10,000 steps, and older ones do not count.
- **Test.** `ReturningWorkersTest.aNewLeaderDoesNotRefillOneThatAnOperatorHasEmptied`.
