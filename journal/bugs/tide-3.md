# tide-3: nodes that all started with one fast clock moved right stamps ahead

- **Found by** a simulation that was written with the fix of [tide-1](tide-1.md).
- **How it showed.** The leader and the workers started an hour ahead, and heard one broker, which was right. On a real cluster, 1,515 of 3,073 events counted up to an hour late. 0.5.0 kept their times.
- **Cause.** Nodes that have just started have no course to keep. Their votes are the same as when they are right and the broker is behind, which [J-7](J-7.md) corrects.
- **Fix.** The leader tells no time and rules on nothing until something shows who is right. See [clocks in dispute](../clocks-in-dispute.md).
- **Cost.** Input waits until the wrong clock is set right, also where that is the only broker's.
- **Tests.** `WrongClockTest.nodesThatAllStartWithOneWrongClockMoveNoStamp` and `aBrokerThatWentWrongUnseenIsCorrectedOnceItIsSetRight`.
