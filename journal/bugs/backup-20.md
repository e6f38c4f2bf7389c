# backup-20: a stopped job could not write its final savepoint again

- **Found by** the simulator.
- **How it showed.** Every further final savepoint failed with "had passed that time when it heard of it".
- **Cause.** The first order came late, when a bin had a checkpoint past its time. A follower that was further behind took the bin over and cut it, so the job stopped. Any later cut starts from the checkpoint.
- **Fix.** The leader gives such an attempt up before the job stops, and tries a later time.
- **Cost.** A final savepoint at a named time fails in that case.
- **Test.** `SavepointsTest.aJobStopsOnlyWhereItCanBeCutAgain`.
