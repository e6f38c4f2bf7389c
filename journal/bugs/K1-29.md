# K1-29: A job that fences by transaction cannot recover after seven days down

**Open.**

- **Found by** reading the manual and the journal.
- **How it shows.** After an outage longer than `transactional.id.expiration.ms`, old writers cannot be fenced until the job is given Alter on the cluster.
- **Cause.** The brokers have forgotten the old writers' transactional ids, and [a marker takes Alter](../fenced-writer.md).
- **What was considered.** With Write alone, only a record can raise an epoch in a partition, and the sink's readers would get it. Going on with no fence takes proof that the id has expired.
  But an id is also unlisted while its coordinator changes, or to a user without Describe, and a wrong guess doubles output. So the job still waits, and names the permission. No code was changed.
- **Test.** `SecuredBrokerTest.aWriterWhoseTransactionalIdHasExpiredIsFencedWithTheJobsOwnPermissions` is expected to fail.
