# K2-43: Later stages wait for a slow worker

**Open.**

- **Found by** the run with [400 workers](../fifty-workers.md), where a pause in a move made scores wait 3.7 s, and by reading.
- **How it shows.** In the simulator, one worker in eight pauses for 0.9 s. A later stage's handoff between two others ends 821 ms after its planned time, and 14 ms after it without the pause. A first stage's handoff does not wait: 8 ms.
- **Cause.** A later stage's time is the least that its senders have reported, and a handoff waits for its time. The 3.7 s of the first stage were not traced.
- **What was tried.** No fix for 0.4.0. A stage that went on without the slow worker would apply its records out of order.
- **Test.** `SlowWorkerTest.aHandoffInALaterStageDoesNotWaitForIt` is expected to fail.
