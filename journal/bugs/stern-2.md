# stern-2: the copy for a merge asks more of a total than 0.3.0 did

- **Found by** the outside test of the fix to [berth-3](berth-3.md).
- **How it showed.** After the upgrade, a fresh total that was null or had a lambda as its comparator was rejected. A presized `HashSet` changed its order, and a list that two fields shared became two.
- **Cause.** [jobs-14](jobs-14.md)'s fix copies each fresh total through its codec, as a window's first total always was.
- **Not changed.** Without the copy, windows count wrongly. It is kept as a cost of that fix, and the changelog has the upgrade step.
