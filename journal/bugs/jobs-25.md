# jobs-25: equal keys with a linked field had different bytes

- **Found by** reading the code, in the outside test of users' jobs.
- **How it showed.** It was not run on a cluster.
- **Cause.** A `LinkedHashSet` or `LinkedHashMap` is written in its own order, in keys too.
- **Fix.** Such a key refuses a new job, and an upgrade that brings it.
- **Cost.** A job that has one keeps it, with the order as part of the key. Sorting it would part stored keys from their state.
- **Test.** `StoredExactlyTest.aNewFlawRefusesOnlyNewJobs`

## Still open

In an existing job, equal keys whose linked sets differ in order still have separate state.

No rule of the engine can mend that. The job may already hold state for `[a, b]` and for `[b, a]`, in different bins. If equal keys are to have equal bytes, one of
the two is never found again, and only the job could say how to merge them. Rejecting keys that are not sorted cuts off the same state, and also that of a job whose
keys always come in one unsorted order, which is right today. The job's own key function can sort the set, in an upgrade.

`ToleratedFlawsTest.equalKeysWithLinkedSetsHaveEqualBytes` is expected to fail.

**Ended in 0.5.0.** New jobs and all upgrades with such a key are refused, and an upgrade to a `List` finds the state. An existing job goes on, with the order as a part of its key. State that is already split is merged by the job's own `StateTable`, with `savepoint write --from` (`JobRestoreTest`).

In 0.6.0 this rest counts as open again, and the test that is expected to fail is back. The argument above still holds.
