# K2-23: Failures at the largest sizes

**Open.**

- **Found by** runs with [1,000 workers](../scaling.md), and `bench M3`, `M4` and `C1`.
- **How it shows.** Of 1,000 workers, three ran out of heap, and a killed one's bins had not resumed after two minutes. With [100,000 bins](../full-size.md), 720,000 scores never came (K2-24). At 400 workers a pause in a move made scores wait 3.7 s (K2-43). At full density, standbys were given up for lack of memory (K2-46).
- **Cause.** Mostly inferred or unknown. Simulator seeds 50052216 and 50070130, which broke `FirstStageWaitsForNobody`, were not traced either.
- **What was tried.** Uploads and waits for a copy were bounded, but 1,000 workers were not run again. M3 ended with right outputs once, after five changes. No fix was tried for 0.4.0.
- **Test.** None that is expected to fail. These runs are too large for the tests.
