# Two test failures that were not reproduced

`DemotionTest` and `HarnessesTest` each failed once on a busy machine, and neither message was kept. The causes are unknown, and the tests are unchanged.

| Guess | Trial, on four busy cores | Result |
|---|---|---|
| The simulator depends on a JVM's hash order, heap or speed | All 17 cases of `DemotionTest` ran in three JVMs. One had a 400 MB heap and two processors, and was stopped six times for 12 s. | All passed, and each case scheduled exactly as many events in all three. |
| The allocations that `HarnessesTest` counts depend on time | `EventCounts` ran four times. One run was stopped for 12 s after every 1.5 s. | Each gave 957.28 bytes and 2.0022 lookups, to the last digit. The limits are 970 and 2.005. |

So neither result seems to depend on load. `HarnessesTest` compiles sources from `experiments/` against built classes, so it can fail if the sources change after the build. That is only a guess.

## Two seeds of the run with everything

- **1500000060** failed once, and neither its commit nor its message was kept. It passes at 08daf5a0, 0114c104, 6f0e300c, 600d7e7a, 7e1b9321 and a2bd6eb5.
- **1000000571** failed at a2bd6eb5: a compacted sink's key ended with a tombstone. The simulator had compacted its former value away, and a loss then took the job back to its start.
  By our reading, a real leader refuses that acceptance (`FormerValues`), but this run never tells it how far Kafka has compacted. The run was not changed, so other seeds can fail in the same way.
