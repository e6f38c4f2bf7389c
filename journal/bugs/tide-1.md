# tide-1: one fast machine moved right stamps an hour ahead

- **Found by** the outside test of the fixes to clocks.
- **How it showed.** The machine of the leader and both workers was an hour ahead for 12 s, and the only broker was right. 779 of 940 events counted up to an hour late, the lanes stayed ahead, and `status` blamed the broker.
- **Cause.** The machine had two of three votes. Since the fix of [J-7](J-7.md), a ruling moves the stamps of an outvoted broker forward.
- **Fix.** `AgreedClock` stays on its course while a broker keeps that course and none agrees with the vote. See [wrong clocks](../wrong-clocks.md#a-clock-that-all-nodes-share).
- **What remains.** [tide-3](tide-3.md).
- **Cost.** Each reading of the agreed time takes one more comparison. If all clocks were wrong together and only the nodes' are set right, the time stays wrong, and `status` names the nodes, until a broker's is set right too.
- **Tests.** `WrongClockTest.aStepOfAClockThatAllNodesShareMovesNoStamp` and `AgreedClockTest.theNodesMoveTheTimeOnlyWithABroker`.
