# offline-1: an offline savepoint could not hold a waiting total

- **How it showed.** `savepoint offline` refused a leapt job with "holds a total that waits", and the job's windows went on waiting for the clock.
- **Cause.** A leapt lane has closed windows in the future, and sent their totals to a stage that has not leapt. A total names the old job's bins and version, and covers records that may wait beside it.
- **Fix.** The export drops what the widest totals cover, and `WaitingTotals` merges those into their windows. A proven merge gives the same bytes in any order.
- **Not chosen.** A new kind of item would have needed support in the format, the restore and the reference.
- **Second fix.** A total that had not leapt was refused whenever it would have given its window another closing time. That does not matter if the window is open at the total's time, so it is now merged.
- **Still open.** Such a total is refused if its window closes before the total's time, or if a waiting record may open that window with another closing time. That takes late values, and a stage that waits for a slow sender.
  The window then has two results, but a savepoint holds one total for each key and window, and a total cannot be turned back into its values. Merging it anyway, as after a leap, would give one result in the place of two.
  The refusal changes nothing, and such a job can take a final savepoint.
- **Unfinished attempt.** A prototype exported each such total as a waiting record with a mark, to which a restore gives a cause that covers no real sender. The test's export then held both totals at their times. We did not run a restore of it, and dropped it for two reasons that the code shows.
  A bin merges a total only under the version that added it up, and otherwise rejects it, so a restore with other code would lose values where today's refusal loses none. And `verify` would take the total for an event, since its reference has no input of that kind.
- **Cost.** The export holds one bin's windows of such a stage in memory.
- **Tests.** `OfflineTranslatorTest.soDoesATotal` and the case after it. `orOpensItAgain` is expected to fail.
