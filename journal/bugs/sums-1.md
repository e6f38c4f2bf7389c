# sums-1: `Measure.sum` wrapped around

- **Found by** reading the journal.
- **How it showed.** A window whose sum passed a `long` gave a wrong number, with no reject.
- **Cause.** [Wrapping was chosen](../measures.md), since a total must not depend on how its values are grouped.
- **Fix.** From rules 6 on, a total keeps its carries, which is as independent of grouping. They are stored only while one is not zero, so all other totals keep their bytes. `get` throws for such a sum, and `exact` gives it.
- **Cost.** One test for overflow with each addition. A job that wants the wrapped number calls `exact(name).longValue()`, as the simulator's sums of hashes now do.
- **Test.** `MeasuresTest`
