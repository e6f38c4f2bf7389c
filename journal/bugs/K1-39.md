# K1-39: Gaps in the checks

**Open.** These are not known bugs of the product, but places where one could go unseen. So none has a test that is expected to fail.
They were found by reading the journal. Nothing was done to close them.

| Id | Gap |
|---|---|
| K1-39 | Failed runs of [the outside check](../outside-check.md) were explained only by inference: seeds 70731, 1042 and 70793, and two runs of `tricks.py`. |
| K1-40 | Some combinations were not run for 0.3.0. Among them are totals with a log that goes back, state beyond memory in the real backend under simulation, and, from outside, racks, several standbys, TLS and SASL. |
| K1-42, K2-52 | [No test noticed](../simulation.md#every-mutation-for-030) the removal of two rules: a bridge's successor counts rejects from the current checkpoint, and a timer's output has the offset of the record that made it due. `EditsTest` misses mutations that do not compile. |
| K1-43 | The outside check's rules for start times, releases and cuts were eased after failures, and `tricks.py` allows frequent evictions. |
| K1-44, K2-50, K2-51 | The simulator's invariants were eased after failing seeds: `AgreedTimeHolds`, `SchedulesRunOnce`, `FrontiersStopAtHandoffs`, `PlansAreObeyed` and the probe of `FirstStageWaitsForNobody`. Seed 4195699 missed the limit of 90 s all the same. |
| K1-45 | Its workloads were made gentler. Busy seeds get larger batches, `Poison` does not fail a window's own input, and `Editions` does not upgrade a window's function. |
| K1-47 | [Unit tests became looser](../job-check.md), or run without standbys: `DamagedStoreTest`, `TakeoverTest`, `BurstWindowTest`, `MemoryPlanTest` and two of `state`. |
| K2-37 | No test shows that the secrets of S3 or of bridges stay out of logs. |
| K2-53 | `verify` of seeded state shares the engine's file format. The control of the power-cut check was not run again. Many runs at scale only counted their outputs. |

## Tests that the fixes of 0.4.0 made weaker

These tests were changed together with a fix. A review by someone who did not make the change found each less strict than before. None has been restored.

| Test | What it lost |
|---|---|
| `FinishedRun` | It is pinned to format 3, and needs a fixture under the fourth rules as well. |
| `RejecterTest` | The takeover without a mark. |
