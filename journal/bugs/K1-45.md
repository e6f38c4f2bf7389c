# K1-45: the simulator's workloads were made gentler

**Found by** reading the journal. The restored workloads found no new bug in the product.

- **Windows.** A wrapped window got no rows, so `Poison` and `Editions` had left windows alone. `WrappedWindow` is still a window to the engine. Its input now fails and hangs, and an upgrade changes its numbers.
- **Batches.** Busy seeds of `OperatorsJob`, and those of `TotalsJob`, get batches of three again. Seed 19332 then misses the 90 s as it did, when it had 21,631 outputs for a log that took about 190 a second.
  No engine could meet that limit. So busy seeds of `OperatorsJob` with such batches get one round trip more for each three outputs that do arrive. Every other seed has 90 s.
- **A fault of the workload.** Poisoned seed 541 had two machines hang on one input, once in a function and once in its window. Two witnesses rightly reject an input, but both hangs were labelled as a machine's fault.
  The second hang of one millisecond is now one that happens everywhere.
- **Sweeps.** About 650 seeds with the small batches, and 1,200 poisoned ones. Of those, 199 misses the limit by [K1-18](K1-18.md).
