# desk-2: A later stage that was far behind showed a lag of 0

- **Found by** the outside test of the operator's tools.
- **How it showed.** Output was 15 s late, while the status had a lag of 0 and the page said "up to date".
- **Cause.** The lag left out exchanges, and a later stage's time was that of its senders.
- **Fix.** An exchange's lag is the age of its oldest work. The status holds a stage's time back to its slowest bin. A writer that does not keep up with an exchange is overloaded, except for the first ten seconds of one millisecond's crowd. The p99 still covers only sources.
- **Cost.** A writer that lags in a later stage now slows moves, and gets no more standbys meanwhile.
- **Test.** `ReportedLagTest` and `StatusViewsTest.aLaterStageHasGotNoFurtherThanItsSlowestBin`
