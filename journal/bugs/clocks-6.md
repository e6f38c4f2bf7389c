# clocks-6: a lane could stand still after `set-time-back`

- **Found by** the outside test of [leads-12](leads-12.md), in one run of seven. That run kept no logs, so it is an inference that this was its cause.
- **How it showed.** The job answered nothing for a minute after the command. The simulator shows the same.
- **Cause.** A stamp that was first overruled after the command needed one search under its ruling, and one under the ceiling. They shared a reader, and each opened it anew before the other had its answer.
- **Fix.** Each search has a reader of its own.
- **Cost.** None.
- **Test.** `SetTimeBackTest.aStampThatIsFirstOverruledAfterTheCeilingHoldsNothingUp`.
