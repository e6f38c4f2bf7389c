# final-3: A 0.1.0 job's sorted set with a comparator is rejected

**Open.** It was caused by the fix of [K1-9](K1-9.md), which stays, since that bug dropped fields without a sign.

- **Found by** the outside test of the fixes to codecs.
- **How it shows.** The state's setter builds a `TreeSet` with a comparator, which 0.1.0 kept exactly. From format 4 on, every put of such a key is rejected.
- **Cause.** The class changes from JSON to `Fields` by its declared types, and only a value shows that it does not fit.
- **What was tried.** No fix yet. To fall back to JSON for such a value would drop the comparator silently where no setter restores it, so the value would have to be read back and compared.
- **Test.** `FirstEditionTest.aSetWhoseClassGivesItAComparatorIsStillKept` is expected to fail.
