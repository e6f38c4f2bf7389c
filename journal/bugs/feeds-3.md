# feeds-3: After one input looped on virtual threads or the job's own pool, good inputs were rejected

- **Found by** the outside test of the fix to [order-3](order-3.md).
- **How it showed.** One input looped in two futures, on a worker with two processors or in a pool of two threads. The two good inputs after it were rejected too.
- **Cause.** The loops outlive the stop, and later calls wait behind them. The fix to order-3 asked only whether the common pool was busy.
- **Fix.** No pool is asked. A call that passes its time limit while it is asleep, or inside a future or a parallel stream, is a hang: the worker restarts, and the input is rejected once it has hung in two processes.
  A plain `sleep` counts, since it may poll a task.
- **Cost.** Availability. An input that sleeps for ever costs two waits of 20 s and two restarts, where it cost one wait. A loop on the call's own thread costs no restart.
- **Still open.** A call that polls a task without sleeping is taken for a loop of its own. `GuardTest.norDoesOneThatPollsWithoutSleeping` is expected to fail.
- **Test.** `GuardTest.norDoesAWaitForAnyOtherThread` and `aLoopOnTheCallsOwnThreadCostsNoProcess`
