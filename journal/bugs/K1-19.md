# K1-19: a call that filled the heap fast could end each owner in turn

- **Found by** a review of the documented limits.
- **Cause.** Only the watchdog stops such a call. If it got no processor in time, another thread could be the first to find the heap full, and `Crash`
  then ended the process with no record of the call. A call that kept what it took had no room for its own report either.
- **Fix.** A worker holds a reserve of heap (`FullHeap`). A call that runs out of heap frees it, and is reported as before. If another thread runs out, no
  call counts any more, and those under way get two seconds to fail. Then the reserve is freed and the rest are reported. An innocent input passes its
  next try, and the guilty one is parked.
- **Ruled out, by reasoning.** Stopping the call without the watchdog: Java has no limit on one thread's memory. Freeing the reserve at once: the call
  would take it.
- **Cost.** The reserve is a 32nd of the heap, from 3 to 15 MiB. A worker whose report fails ends up to 17 s later than it did. That can happen if
  threads of the job's own go on filling the heap, and the next owner then makes the call again.
- **Test.** `CrashTest.aCallThatFillsTheHeapWhileTheWatchdogIsStarvedIsReported` fills the heap of a real JVM. It replaces a test in `GuardTest`, which
  demanded the stop that was ruled out.

## A call that had just failed was missed

- **Found by** the outside check of the promises under faults. In one of three storms with an input that fills the heap, a worker ended because the thread `record-watch` found the heap full.
- **Cause.** A call no longer counts as under way once it has thrown, and taints the process only after its error has been examined. A thread that failed in between saw no reason to wait, and ended the process.
  This was inferred from the log, which a test with that order of events reproduces.
- **Fix.** A guard says that it is examining an error (`Guard.isSettling`). The other thread then waits two seconds for the outcome.
- **Test.** `CrashTest.aCallThatHasJustFailedOfAFullHeapIsReportedToo`
