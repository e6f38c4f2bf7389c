# wake-1: a 0.1.0 job's sink rejected an `Iterable` that can be read only once

- **Found by** the outside test of the fix to [elder-4](elder-4.md).
- **How it showed.** After the release upgrade, an output with `stream::iterator` in a field was rejected. 0.3.0 wrote it.
- **Cause.** That fix wrote each value a second time, with a new job's JSON, to see whether it is refused.
- **Fix.** The sink writes once, with the settings of 0.1.0. It refuses a `Timestamp` finer than a millisecond, half of a surrogate pair in a map's key, and deep nesting.
- **Cost.** Depth is counted anew inside each set, so such a sink can write, whole, a value that a new job's would refuse as too deep.
- **Test.** `FirstEditionEdgesTest.aSinkWritesAnIterableThatCanBeReadOnlyOnce`, which failed under rules 4 before the fix.
