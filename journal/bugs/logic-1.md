# logic-1: late values vanished after a timer

- **Found by** the outside test of users' jobs.
- **How it showed.** In the manual's own example, 20 old fixes reached neither a result, nor `late()`, nor the rejects.
- **Cause.** The late stream was built with `fromEvents()`, which drops whatever an earlier operator's timer has caused.
- **Fix.** From rules 6 on, that filter is used only where no timer of the stage can cause a value. Elsewhere a node that passes everything takes its place, so later nodes keep their ids.
- **Cost.** In such a job, the late stream's sink waits for earlier timers.
- **Test.** `OwnTimeTest.aValueThatATimerHasEmittedCanBeLateToo`
