# whole-4: a node with a slow clock takes prompt records for future ones when it starts

This bug is open. It has been seen only in the simulator, whose clients know one broker's clock at a time. A real client may outvote its own clock sooner.

**Found by** the simulated run that has everything, in 3 of 110 seeds.

**How it showed.** A worker's clock fell five days behind just after an acceptance had replaced its writer. Its bridge rejected prompt records as "over an hour in the future".
In two other runs, a coordinator's clock was hours behind when the ledgers went back, and results differed from the next seconds on. In one of them, a shared table's change that was due at 43 s counted from 42 s.

**Cause.** This comes from reading the code, and no fix has confirmed it. Until its peers have told it the time, an `AgreedClock` has its own vote and the brokers', and a tie goes to the earlier time.
`BridgeClock.timeOf` and `PartitionFeed.date` judge timestamps by that time for good.

**Fix.** None was tried. Both could wait until a second clock agrees.

**Test.** `WholeRunTest.aNewWriterWithASlowClockRejectsNoPromptRecord` is expected to fail. The shared table's case has no test.
