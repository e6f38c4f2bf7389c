# E6: A takeover left no record in the status

- **Found by** the outside test of operators' views.
- **How it showed.** Only the leader's log said which worker was evicted, when and why.
- **Cause.** No view showed the reason.
- **Fix.** The status, the command and the page show each worker's last eviction. Like the chart, that lasts only for the leader's term. `owners --history` keeps the takeovers themselves.
- **Cost.** None.
- **Test.** `SparesTest.theStatusSaysWhyAWorkerWasEvicted`
