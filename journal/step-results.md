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
