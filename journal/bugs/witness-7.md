# witness-7: the leader's clock alone deleted a resize's savepoint

- **Found by** the outside test under load and faults.
- **How it showed.** The leader was two days ahead for ten seconds. The savepoint was gone, and `verify` could not judge the job.
- **Cause.** `Resizer.tidy` compared the savepoint's expiry with its own wall clock.
- **Fix.** It goes by the time for which the layout has had a leader, as restore points do. Its retries go by the monotonic clock.
- **Cost.** The savepoint stays for longer by the time that the job is down, like the input after it.
- **Test.** `WallClockTest` forbids the coordinator to read its own wall clock. `going-back/leaders-clock` shows it on a real cluster.
