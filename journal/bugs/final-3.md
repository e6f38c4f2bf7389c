# final-3: A 0.1.0 job's sorted set with a comparator was rejected

- **Found by** the outside test of the fixes to codecs. The fix of [K1-9](K1-9.md) had caused it.
- **How it showed.** The state's setter builds a `TreeSet` with a comparator, which 0.1.0 kept exactly. From format 4 on, every put of such a key was rejected.
- **Cause.** The class changes from JSON to `Fields` by its declared types, and only a value shows that it does not fit.
- **Fix.** A value that `Fields` refuses is written as the old JSON, if reading that gives back the same fields, classes, orders and comparators (`Sameness`). Otherwise it is rejected as before.
  To fall back without comparing would drop a comparator silently where no setter restores it.
- **Cost.** Each such put is encoded twice, read back and compared. That is quadratic for a hashed set whose elements have no `equals`.
- **Tests.** `FirstEditionTest.aSetWhoseClassGivesItAComparatorIsStillKept`, and the three tests after it.
