# K1-12: a stopped call leaves the job's fields half changed

- **Found by** a review of the documented limits.
- **Cause.** A stop is an error that is thrown anywhere in the call. A field that the call was changing stays as it was then, and threads that work
  for it go on.
- **Still open.** No fix was tried. The manual forbids changing fields, but a library's caches and locks are such fields. A sound fix loads the job's
  classes anew, or restarts the worker, after every stop.
- **Test.** `UndecidedCallsTest.aStoppedCallLeavesNothingInTheJobsFields` is expected to fail.
