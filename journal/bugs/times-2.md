# times-2: One compressed batch fills the heap, if its source waits

**Open.**

- **Found by** the outside test of the fixes to events' times.
- **How it shows.** After one misplaced record, a batch of 200,000 records of 10 kB, 1.8 MB on the broker, ends a worker of 512m at every start. 0.3.0 got through it.
- **Cause.** It is new with the fix of [core-1](core-1.md). A batch has one timestamp, so all of it waits in one millisecond of the agenda, which has to fit the heap ([K1-20](K1-20.md)).
- **What was tried.** No fix yet. That of core-1 stays, since its wrong answers took only plain use.
- **Test.** That of K1-20, `LargeInputsTest.aCrowdOfOneMillisecondStaysWithinTheAgendasBudget`.
