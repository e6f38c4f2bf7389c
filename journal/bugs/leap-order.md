# leap-order: an offline savepoint after a leap changed the order of `orderBy`

- **Found by** a reading of the fix of [B-14](B-14.md), and shown in the simulator. It was in no release.
- **How it showed.** With a leap of one minute and a delay of two, a value from within the leap came out before one from before it.
- **Cause.** Only the timers of values from the future were brought back, and so they passed the others.
- **Fix.** All held values move or none. If the leap is shorter than the delay, each waits for its own time.
- **Cost.** A value from such a leap waits longer by the leap's size.
- **Test.** `AfterLeapTest.valuesFromBeforeALeapAndFromWithinItStayInOrder`.
