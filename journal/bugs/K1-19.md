# K1-19: a call that fills the heap fast can end workers

- **Found by** a review of the documented limits.
- **Cause.** Only the watchdog stops such a call. If it gets no processor in time, another thread may be the first to find the heap full.
- **Still open.** No fix was tried. Java has no limit on one thread's memory, so the job's code would need a check at each allocation, or a process of
  its own.
- **Test.** `GuardTest.aCallThatPassesItsShareOfTheHeapIsStoppedWhileTheWatchdogIsStarved` is expected to fail.
