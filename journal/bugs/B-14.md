# B-14: sessions and times to live stayed in the future after an offline savepoint

- **Found by** a reading of the manual.
- **How it showed.** Sessions that were opened in a leap did not close, and values that were put in it did not expire, until that time came. A long window from before the leap closed early.
- **Cause.** `OfflineTranslator` moved all windows and waiting records back, and nothing else. The other operators keep times inside their cells.
- **Fix.** Each built-in operator says what its timers and cells are without a `Leap`. What began before the present keeps its times.
- **What remains.** The job's own timers and timeouts keep their times. A function that set one for a fixed date leaves the same bytes as one that set it a minute ahead, and may have stored the time in a form of its own.
- **Cost.** The export of a leapt lane decodes those operators' cells.
- **Tests.** `AfterLeapTest`. Joins and `orderBy` have no case of their own.
