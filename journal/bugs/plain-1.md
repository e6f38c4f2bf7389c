# plain-1: a 0.1.0 job's puts were rejected if the value had a parent link and a map

- **Found by** the outside test of plain use. It is the rest of [feeds-1](feeds-1.md) and [final-3](final-3.md).
- **How it showed.** After the release upgrade, a put was rejected as "nested more than 200 deep" whenever it added a map key that did not sort last.
- **Cause.** `Fields` refuses the cycle, so the JSON had to pass `Sameness`. Jackson reads a `Map` as a linked one, the job appends to it, and the JSON sorts it.
- **Fix.** If a class stays JSON and `Fields` refuses a value for its depth, the order of linked maps is not compared. All else still is.
- **Still open.** A `Map` beside a comparator is rejected in the same way. That value cannot be told from one whose linked map's order matters, which final-3 rejects on purpose. An unrestored comparator, and a record in a place declared `Object`, are rejected as in a new job. The changelog has the upgrade steps.
- **Thought through, and not built.** Skipping `Fields` for a class that stays JSON would drop comparators and bounds silently.
- **Cost.** A linked map beside a parent link is sorted, as under 0.1.0 ([K1-9](K1-9.md)).
- **Tests.** In `FirstEditionTest`, `aMapBesideAParentLinkTakesKeysInAnyOrder` failed before the fix. `aMapBesideAComparatorTakesKeysInAnyOrder` is expected to fail.
