# guards-7: An event's text wrote lines into the log

- **Found by** the outside test of the guards.
- **How it showed.** Line breaks and colour codes from a value stood unchanged in a worker's log.
- **Cause.** The reason of a rejection quotes the job's error, and was logged as it was.
- **Fix.** `Rejection.forLog` passes it through `UsersText`, as the commands do.
- **Cost.** None.
- **Test.** `RejectionsTest.anEventsTextWritesNoLineAndNoEscapeCodeIntoTheLog`
