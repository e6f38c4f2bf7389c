# order-3: After one input looped in a future, good inputs were rejected

- **Found by** the outside test of the fixes to calls.
- **How it showed.** On a worker with two processors, one input looped in `CompletableFuture.supplyAsync`, and was rejected. The two good inputs after it were rejected too.
- **Cause.** A stop reaches only the call's own thread. The loop kept the common pool's only thread, and since [jobs-16](jobs-16.md) a wait for the pool counts as the call's.
- **Fix.** A call that passes its limit in a future or a parallel stream while the pool is busy is a hang: the worker restarts, which empties the pool. Its input is rejected once it has hung in two processes. The outside script's bad input is now the only reject.
- **It missed** every other pool: [feeds-3](feeds-3.md).
- **Tried first.** Two workers as witnesses, as for other waits. That left the outside script's only worker waiting for good.
- **Cost.** Availability. Such an input costs two waits of 10 s and two restarts, where it cost one wait.
- **Test.** `GuardTest.aCallThatLeavesALoopInTheCommonPoolCostsTheProcessAndProvesNothingAgainstItsInput`, and `HungCallsTest`
