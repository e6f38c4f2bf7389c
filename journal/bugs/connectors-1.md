# connectors-1

**Found by** the outside tests of the connectors and of the operator's tools (also as operator-1). A bridge of another job's source gave 1,750 outputs for 1,000 events, and `verify` passed.

**Cause.** The bridge left out that job's control records, but not its copies of misplaced events. `verify` did the same.

**Fix.** `Leftovers` knows a copy by the form of its origin, by its naming another partition, and by its lying in its key's home. The other job's secret may be gone, so the
signature is not checked. Bridges of every format and `verify` leave copies out.

**Cost.** A producer that imitates such a header exactly hides that record from bridges. `verify` now fails a job that had counted copies. Bridging another job's own
`JOB.bridge.TOPIC` still counts that topic's repeats.

**Tests.** `FerryTest.anotherJobsForwardsAreNoEvents`, `BridgeLaneTest`, `BridgeCheckTest`.

## Still open

Only bridges leave out another job's copies. If such copies are mirrored into a running job's source, they count as events. And a bridge of another job's `JOB.bridge.TOPIC` counts that topic's repeats. No fix was tried.

`OddInputsTest.anotherJobsCopyThatIsMirroredIntoASourceIsNoEvent` and `OddInputsTest.aRepeatInAnotherJobsBridgeTopicCountsOnce` are expected to fail.
