# record-7

**Found by** the outside check of clients' requests against the promises. With the leader's clock ten minutes behind, a later stage gave no output.

**Cause.** `Aggregator` judged by its machine's clock when idle lanes were due a tick.

**Fix.** It adds the offset that its appends have shown. There is no cost. Before its first append the offset is still 0.

**Test.** `AggregatorTest.aWantIsDueByTheBrokersClock`.
