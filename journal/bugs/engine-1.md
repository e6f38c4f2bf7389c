# engine-1: a backlog let one broker's clock take lanes into the future

- **Found by** the outside test of the engine.
- **How it showed.** The workers were stopped for 90 s while a broker was 80 s ahead. Both lanes were then a minute ahead, and 1,188 of 1,380 events counted over 30 s late.
- **Cause.** The first wrong stamp had come true by the time it was read, so it was confirmed. Each later one was a small step. The ruling against them lay at the lane's end, and took effect only there.
- **Fix.** Under the sixth rules, a writer confirms nothing past the last leap that could have taken a backlog into the future (`Backlog`). The ruling that it asks for applies from there on, and takes the broker's error off each stamp. See [wrong clocks](../wrong-clocks.md#the-sixth-rules).
- **What remains.** If the clock is set right before the workers return, nothing shows its error. The backlog then keeps the stamps that have come true, but takes no lane ahead. It also keeps them if all have come true. A clock that runs away with no single step of five seconds, and only while no worker runs, is still believed.
- **Cost.** Such a backlog needs a leader, and is read without prefetching.
- **Tests.** `WrongClockTest.aBacklogFromABrokerThatIsAheadCountsAtItsArrival` and `aBacklogTakesNoLaneAheadAfterTheClockIsSetRight`.
