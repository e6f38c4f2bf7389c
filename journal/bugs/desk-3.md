# desk-3: Timers hid that every input was rejected, and a restart listed workers as evicted

- **Found by** the outside test of the operator's tools.
- **How it showed.** After 1,968 malformed inputs in a row the status had no problem. After a clean `down` and `up` it said that a running worker "was not there when the job resumed".
- **Cause.** A timer that succeeded reset the count of rejects. The status showed the eviction of the writers from before the stop like any other.
- **Fix.** A timer or closing that succeeds makes up only for rejected timers. A writer that the leader never heard, and whose worker is back when the job resumes, is evicted as before, but the status and the chart leave that out.
- **Cost.** None.
- **Test.** `ReportedLoadTest.timersThatSucceedDoNotHideIt` and `StatusViewsTest.onlyAWorkerThatMissedTheRestartOfTheClusterIsListedAsEvicted`
