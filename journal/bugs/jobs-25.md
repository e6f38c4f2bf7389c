# jobs-25: equal keys with a linked field had different bytes

- **Found by** reading the code, in the outside test of users' jobs.
- **How it showed.** It was not run on a cluster.
- **Cause.** A `LinkedHashSet` or `LinkedHashMap` is written in its own order, in keys too.
- **Fix.** Such a key refuses a new job, and an upgrade that brings it.
- **Cost.** A job that has one keeps it, with the order as part of the key. Sorting it would part stored keys from their state.
- **Test.** `StoredExactlyTest.aNewFlawRefusesOnlyNewJobs`

## Still open

In an existing job, equal keys whose linked sets differ in order still have separate state. No fix was tried.

`ToleratedFlawsTest.equalKeysWithLinkedSetsHaveEqualBytes` is expected to fail.
