# offline-1: an offline savepoint could not hold a waiting total

- **How it showed.** `savepoint offline` refused a leapt job with "holds a total that waits", and the job's windows went on waiting for the clock.
- **Cause.** A leapt lane has closed windows in the future, and sent their totals to a stage that has not leapt. A total names the old job's bins and version, and covers records that may wait beside it.
- **Fix.** The export drops what the widest totals cover, and `WaitingTotals` merges those into their windows. A proven merge gives the same bytes in any order.
- **Not chosen.** A new kind of item would have needed support in the format, the restore and the reference.
- **Cost.** The export holds one bin's windows of such a stage in memory. A total that has not leapt is still refused if its window could close before the total's time. That job can take a final savepoint.
- **Test.** `OfflineTranslatorTest.soDoesATotal`.
