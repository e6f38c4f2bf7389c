# K1-12: a stopped call leaves the job's fields half changed

- **Found by** a review of the documented limits.
- **Cause.** A stop is an error that is thrown anywhere in the call. A field that the call was changing stays as it was then.
- **Fixed:** the threads that worked for the call. See [order-3](order-3.md).
- **Still open:** fields. The manual forbids changing them, since even an ordinary exception would leave them so, but a library's caches and locks are such fields.
  The sound fix is to restart the worker at every stop. Owner and standby meet the same input, so each endless loop would then restart two workers. That was judged worse, and was not built.
- **Test.** `UndecidedCallsTest.aStoppedCallLeavesNothingInTheJobsFields` is expected to fail.
