# K1-39: Gaps in the checks

**Open.** These are not known bugs of the product, but places where one could go unseen. So none has a test that is expected to fail.
They were found by reading the journal.

| Id | Gap |
|---|---|
| K1-39 | Failed runs of [the outside check](../outside-check.md) were explained only by inference: seeds 70731, 1042 and 70793, and two runs of `tricks.py`. |
| K1-40 | Some combinations were not run for 0.3.0. Among them are totals with a log that goes back, state beyond memory in the real backend under simulation, and, from outside, racks, several standbys, TLS and SASL. |
| [K1-42](K1-42.md) | `EditsTest` misses mutations that do not compile. |
| K1-43 | The outside check's rules for start times, releases and cuts were eased after failures, and `tricks.py` allows frequent evictions. |
| [K1-44](K1-44.md) | `AgreedTimeHolds` excuses a lane that has outrun the clock, however long the notice was. `PlansAreObeyed` does not bound how early a plan copies, or check copies where there are standbys. |
| K2-53 | `verify` of seeded state shares the engine's file format. The control of the power-cut check was not run again. Many runs at scale only counted their outputs. |
