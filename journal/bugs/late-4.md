# late-4: misplaced records counted late if a worker was away when the new rules began

- **Found by** the outside check of clients' records, on the fixes of 0.4.0.
- **How it showed.** A job of 0.3.0 got misplaced records all the time, and was upgraded. Its worker was killed for 8 s, 0.5 s before the new version's time.
  In two runs of two, 145 and 160 inputs from after that time counted once, but up to 12 s late.
- **Cause.** An upgraded source began as independent, although it had proven nothing. A lane with no misplaced record of its own ran through its backlog before it heard of the others'.
- **Fix.** A lane becomes [unproven](core-1.md) at the record that would take its time to the fourth rules, so an upgraded job has the trial of a new one. And a bin
  that has ever had a copy, as its checkpoint shows, has the leader make the source wait for good. So a source with rare misplaced records does not pass the trial by luck.
- **A first attempt** left an idle lane's time where it was when the trial began. An undated copy then counted there, before its own record. Seed 40006538 showed it. The lane now goes on to the last millisecond of the old rules.
- **Cost.** After the upgrade each source waits as a later stage does, until it has had 16 events and 3 s more. One that had a misplaced record under an earlier release waits for good. No format changes.
- **Tests.** `StraysTest.alsoIfNoWorkerRunsWhenThoseBegin`, `aCopyFromJustBeforeThoseDoesNotCountEarlierThanItsRecord` and `andIfItsLastMisplacedRecordCameUnderTheOldOnes`.
