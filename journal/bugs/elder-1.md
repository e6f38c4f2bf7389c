# elder-1: a merge got a copy of each fresh total, which changed answers

- **Found by** the outside test of 0.1.0 jobs. The first fix of [jobs-14](jobs-14.md) caused it, and no release has it.
- **How it showed.** After the release upgrade, a merge saw a set in another order, and a `transient` field as 0.
- **Cause.** `Aggregate.merging` copied each fresh total with the codec for state, which need not keep all that the merge reads.
- **Fix.** The copy is removed. Each sliding window already gets the value as it was made, as with any other aggregate.
- **Cost.** Beyond [the reach of that check](jobs-28.md), a merge that changes its value is no longer kept from other readers.
- **Test.** `SharedValuesTest.aMergeGetsAFreshTotalAsItWasMadeAndNotAsItWouldBeStored` failed before the fix.
