# jobs-18: a timer that was set again was stored again

- **Found by** the outside test of users' jobs.
- **How it showed.** Ten timers, set 15 million times, took 366 MiB, and ended both workers as they came due.
- **Cause.** Repeats were dropped only as they fired, after all had been brought to the heap.
- **Fix.** `Moment.add` drops a timer that it has already, by a hash index once there are 64. Pages and checkpoints come back by the same way, so
  copies that are stored already do no harm. A timer that is set again after it was spilled has one more copy in a page until it is due. The script
  now gets its ten reports.
- **Cost.** A lookup for each timer that is set, and about 30 bytes of the budget for each in a crowd.
- **Test.** `LargeInputsTest.aTimerThatIsSetAgainTakesNoMoreRoom`. `AgendaTest` now expects each timer once, and `MomentTest` checks the order of
  equal entries on records alone.
