# Where a step's result is kept

**Problem.** A move completes or rolls back, and `moves` has to say which. At `3adda41` the [outside check](outside-check.md)
found 31 bins that had been released with no step to account for it. The leader had committed the step, its destination
was evicted, and another coordinator took the lead. The new leader saw the bins with their old worker and the destination
gone, so it reported a step that had never begun.

A step's *progress* was always read from the lane's ledger. Its *result* was not: the leader pieced it together from the
releases that it happened to see, in seven fields that died with it. Three earlier fixes had each added a field or a condition there.

**The simulator had missed it,** because no invariant looked at what `moves` shows. One now does, `StepsAccountForReleases`.
On the old code it failed 4 of 1,000 seeds from 21,000,000, so this was no rare accident. Those four and the next 14,000 pass.

| Option | Verdict (reasoning; only the last was built) |
|---|---|
| A new leader reads the lane's history | It would read every lane's ledger again just when takeovers wait for it, and the records may have been trimmed. It still could not tell a step's `Assign` from a takeover's. |
| Record "step committed" in the cluster's ledger first | One more trip for each step, and a new type of record, at which a coordinator of the last release would stop. It says nothing of how the step ended. |
| Mark each cut as released or scanned | Our first idea. The takeover that follows the destination's eviction overwrites the cut, which is exactly the case that failed. |
| Keep a list of open steps in the lane's ledger | Something has to close them, so it needs a new record too. |
| **`Assign` names its step, and the ledger keeps each bin's last transfer** | Chosen. A takeover leaves it alone, its size is bounded by the bins, and old readers skip the new fields. |

The result is now a function of the ledger (`Arrivals`), and the leader remembers nothing about a committed step.

There are two prices. A bin is not assigned again until its last step's end has been recorded, which is one trip through the
log. And a step whose destination is evicted stays pending until that writer is fenced, since until then the owner's release can
still make it the owner. The old code reported such a step as rolled back at once, and was sometimes wrong.

A step that a leader of an earlier release committed has no transfer. A new leader [goes by how the bin's last cut came about](bugs/K1-36.md).

## What tenures and steps show in 0.5.0

A *tenure* is one owner's time with a bin. It starts at the previous one's `toMs`. If it was fenced, its handoff fell back or it is a bridge's, its last outputs can be at its
`toMs` itself, so go by the generation in an output's header to see who sent it.
Times are logical: a lane that has had no input yet stands at 0, and a cut there is 0 too.
A bin's history starts with a `fromMs` of 0, unless tenures that ended over `input-retention` ago have been trimmed.

Tenures also divide a bin's outputs, whose *ordinals* count from 0 in each sink. `fromOrdinals` and `toOrdinals` have an entry for the rejects and then for each of the
stage's sinks; any further ones are internal. In each sink, the tenure sent the outputs whose ordinals are at least the
first and below the second. After going back, the history starts again at the restore point, and a tenure does not send again what the sink already holds. Where `fromExact` or `toExact` is false, those ordinals are only lower bounds. That begins at a fenced tenure whose `checkpointedMs` is not 0:
its successor could not count the outputs up to that time. The successor passed the bin on before loading it, took over 30 s to load it, had dropped output that it
held as a follower, or ran a release before 0.1.0. Counts are exact again at the end of the first tenure whose owner has counted the loaded bin. A cut that is known only from a
ledger summary by a release before 0.4.0 is not called exact either.

Another plan or a takeover can take some of a step's bins elsewhere. The step is then listed twice, as completed for the
bins that reached `to` and as rolled back for the rest, and it counts in `stepsRolledBack`. If they bring
some of its bins to `to` earlier, `cutMs` is that of the last to arrive, and `fellBack` is true. So it is if a takeover
completed the step, and the destination may then have lost some of them again before that cut. A step whose destination is
fenced in mid-handoff is rolled back as "NAME was evicted". Its source still releases the bins, and usually gets them back, but
a takeover may give them to a third worker.

`certain` is false for a result that a release before 0.4.0 recorded, which may be wrong. So it is if such a release's summary left out how a pending step's bins arrived, and `fellBack` is then true.
`moves` and the dashboard mark these steps as *unconfirmed*. `owners --history` shows where their bins went.
