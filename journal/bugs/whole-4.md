# whole-4: a node with a slow clock took prompt records for future ones when it started

- **Found by** the simulated run that has everything, in 3 of 110 seeds.
- **How it showed.** A new writer whose clock was five days behind rejected prompt bridged records. Under a slow coordinator, a shared table's change counted early.
- **Cause.** Until its peers have told it the time, an `AgreedClock` has its own vote and a broker's, and a tie goes to the earlier time. Bridges and the sequencer dated records by that for good.
- **Fix.** Both wait until the leader has told the time or two brokers show it. See [clocks in dispute](../clocks-in-dispute.md).
- **Cost.** A new bridge may wait for one exchange with the leader. A new leader that hears one broker settles no table until a worker has reported.
- **Tests.** `BridgeLaneTest.nothingIsDatedByASlowClockThatTiesWithOneBroker`, `SharedTablesTest.aLeaderThatStartsWithASlowClockDatesNoChangeByIt` and `WholeRunTest`.
