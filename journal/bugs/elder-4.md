# elder-4: a 0.1.0 job's sources gave other values after the release upgrade

- **Found by** the outside test of 0.1.0 jobs. The fix of [K1-9](K1-9.md) had caused it.
- **How it showed.** Four sales with `{"price":2.50}` in a `JsonNode`, two on each side of the upgrade, counted as `{2.5=2, 2.50=2}`. A long fraction in an `Object`, a `Number` or a `Map` became a `BigDecimal`. A sink wrote a `TreeSet` as `[9,10]` instead of `[10,9]`, and stopped sorting linked sets and maps.
- **Cause.** From rules 4 such a job's sources and sinks had a new job's JSON, which does not only reject more: it also gives other values and orders.
- **Fix.** A new job's JSON only decides what is rejected. The value and the bytes come from the settings of 0.1.0, so no list of differences has to be complete. The one exception is that a sink drops no entry of a map whose keys compare as equal.
- **Cost.** Such a job reads its JSON input twice, and writes its JSON output twice. This was not timed. As in 0.3.0, its sinks sort linked sets, an untyped fraction is rounded to a `double`, and it has no `java.time`.
- **Tests.** `FirstEditionEdgesTest` runs the same cases under rules 3 and 4, and four failed under 4 before the fix. `FirstEditionTest` had expected a sink's new order, and now expects that of 0.3.0.
- **Rerun.** The case that showed it counts `{2.5=4}` on a cluster that 0.1.0 created, and `verify` passes.
