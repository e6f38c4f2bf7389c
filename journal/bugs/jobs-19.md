# jobs-19: a shorter gap had events send sessions

- **Found by** reading the code, in the outside test of users' jobs.
- **How it showed.** It was not run on a cluster. The session was lost behind `fromTimers()`, or its failure rejected an innocent event. An idle key's was sent long after its end, which is part of K1-13.
- **Cause.** A shorter gap moved an open session's end to before its timer, so the key's next event had to send it.
- **Fix.** An open session keeps the end that it has. A shorter gap counts only after later values. It applies from rules 4.
- **Cost.** The manual had promised that a shorter gap splits open sessions. It now takes up to one old gap to show.
- **Test.** `UpgradedStateTest.aShorterGapLeavesOpenSessionsTheirEnds`
