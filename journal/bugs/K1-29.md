# K1-29: A job that fences by transaction cannot recover after seven days down

**Open.**

- **Found by** reading the manual and the journal.
- **How it shows.** After an outage longer than `transactional.id.expiration.ms`, old writers cannot be fenced until the job is given Alter on the cluster.
- **Cause.** The brokers have forgotten the old writers' transactional ids, and [a marker takes Alter](../fenced-writer.md).
- **What was tried.** No fix was tried.
- **Test.** `SecuredBrokerTest.aWriterWhoseTransactionalIdHasExpiredIsFencedWithTheJobsOwnPermissions` is expected to fail.
