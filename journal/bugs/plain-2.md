# plain-2: a 0.1.0 job's private cache went stale, and its sets changed order

- **Found by** the outside test of plain use. The fix of [K1-9](K1-9.md) had caused it.
- **How it showed.** After the release upgrade, a sum that is worked out on first use gave 1, 2, 2, 2 instead of 1, 2, 3, 4. A `Set` came back sorted instead of in hash order. Nothing was rejected.
- **Cause.** The class changed over to `Fields`, which keeps the private field that the JSON reset at each read, and has other orders for sets and maps. A source's sets changed order too.
- **Fix.** That part of K1-9's fix is undone: a 0.1.0 job's state and its values between stages are written and read as in 0.3.0. Its sources read sets in hash order again. `status` names each field that a state resets, until a version makes it `transient` or a `@JsonProperty`.
- **Why.** A cache and a counter are the same declaration, so any rule that keeps one keeps the other. A class that would read the same either way gains nothing by changing over. The old bug is not the worse one: a job with a private counter has been wrong since its first input, and no upgrade may add one, while the new bug broke jobs that were right.
- **Thought through, and not built.** Rejecting a put that loses a field loses a cache's good input. Holding the job until a version decides stops one that is right, after the format has risen and with no way back. Holding back rules 4 denies it every other fix.
- **Cost.** K1-9 is open again for state. A job with such a field has a problem in `status` until it is upgraded. State that an unreleased build of 0.4.0 changed over cannot be read.
- **Tests.** In `FirstEditionTest`, `aPrivateCacheDoesNotGoStale`, `aHashedSetComesBackInTheOrderThatItDid`, `soDoesOneFromASource` and `aMapStillComesBackSorted` failed before the fix. `aFieldThatIsResetIsNamedUntilAnUpgradeSaysWhatItIs` and `ResetFieldsTest` check the problem.

[A migration](../one-edition.md) has since ended K1-9, and the first edition is gone.
