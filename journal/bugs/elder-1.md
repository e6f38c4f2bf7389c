# elder-1: a 0.1.0 job's merge got an inexact copy of each fresh total

- **Found by** the outside test of 0.1.0 jobs. The fix of [jobs-14](jobs-14.md) caused it, and no release has it.
- **How it showed.** After the release upgrade, a merge saw a set in another order, and a `transient` field as 0.
- **Cause.** `Aggregate.merging` copied each fresh total with the codec for state, which in such a job is the old JSON.
- **Fix.** A 0.1.0 job makes no copy. Later jobs' codecs keep all but `transient` fields, and the changelog has that as an upgrade step.
- **Tried first.** Removing the copy from all jobs, which brought jobs-14 back ([berth-3](berth-3.md)).
- **Cost.** Beyond [the reach of the check of shared values](jobs-28.md), a 0.1.0 job's merge that changes its value is not kept from other readers.
- **Test.** `FirstEditionEdgesTest.aMergeGetsAFreshTotalInTheOrderThatItWasMade` failed before the fix.
