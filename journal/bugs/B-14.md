# B-14: sessions and times to live stayed in the future after an offline savepoint

- **Found by** a reading of the manual.
- **How it showed.** Sessions that were opened in a leap did not close, and values that were put in it did not expire, until that time came. A long window from before the leap closed early.
- **Cause.** `OfflineTranslator` moved all windows and waiting records back, and nothing else. The other operators keep times inside their cells.
- **Fix.** Each built-in operator says what its timers and cells are without a `Leap`. What began before the present keeps its times.
- **What remains, and why no program can avoid it.** The job's own timers and timeouts keep their times. Take two jobs that both call `setTimer` with a time T during the leap. One computed T as a minute from now, and the other read T as a date from its input. They make the same calls and leave the same bytes, but the first timer has to move and the second must not.
  Keeping both only delays the first, while moving both would fire the second early, which is a wrong answer. Only running the function again at the right time tells them apart, which is what `set-time-back` does. An offline savepoint is for when that input is gone.
- **Cost.** The export of a leapt lane decodes those operators' cells.
- **Tests.** `AfterLeapTest`. Joins have no case of their own.
