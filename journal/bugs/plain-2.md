# plain-2: a 0.1.0 job's private cache goes stale, and its sets change order

- **Found by** the outside test of plain use. The fix of [K1-9](K1-9.md) causes it.
- **How it shows.** After the release upgrade, a sum that is worked out on first use gives 1, 2, 2, 2 instead of 1, 2, 3, 4. A `Set` comes back sorted instead of in hash order. Nothing is rejected.
- **Cause.** The class changes over to `Fields`, which keeps the private field that the JSON reset at each read, and sorts hashed sets.
- **Still open.** K1-9 requires that a private counter is kept, and a class's fields do not show which is a counter and which a cache. Keeping every class with a set on JSON would bring back K1-9 for its private fields and linked sets. The changelog has the upgrade steps.
- **Tests.** In `FirstEditionTest`, `aPrivateCacheDoesNotGoStale` and `aHashedSetComesBackInTheOrderThatItDid` are expected to fail.
