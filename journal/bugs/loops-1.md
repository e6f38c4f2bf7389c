# loops-1: one looping input restarted workers without end

- **Found by** the outside test of the fix to [plain-3](plain-3.md), which caused it.
- **How it showed.** A 0.2.0 job had new workers and an old coordinator. One input looped: 11 restarts in 145 s, and no reject.
- **Cause.** Every call that ran too long restarted its worker, even where the hang could not be recorded, or its input was blamed already and might not be rejected ([K1-23](K1-23.md)).
- **Fix.** A loop on its own thread is always stopped ([loops-3](loops-3.md)). Below format 4 so is a wait, as in 0.3.0. Its input is not rejected, since another may have held it up: it is decided once the format is 4.
- **Cost.** During a rolling upgrade, an input that sleeps for ever holds its bin. Those stops can leave fields half changed ([K1-12](K1-12.md)) and tasks looping ([feeds-3](feeds-3.md)).
- **Still open.** Each retry of a wait that may not be rejected restarts its worker. A stop would leave its tasks in the way of good inputs, and without retries a mended worker would never get through it.
  So does each try of a call that no stop ends, also below format 3, as in 0.3.0. `NeedlessRestartsTest.aWaitThatMayNotBeRejectedIsTriedAgainWithoutARestart` is expected to fail.
- **Test.** `NeedlessRestartsTest`
- **Mostly ended** by [parking](../parking.md): a parked input costs no further try. It remains while a node runs 0.2.0 or older, since that could not read the record of a hang (`UndecidedCallsTest`).

## Ended in 0.7.0

What was left needed a node of a release before 0.6.0, which [can no longer run beside a later one](../old-nodes.md).
