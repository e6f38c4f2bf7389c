# splice-2: a loss around a resize's takeover

Each layout has restore points of its own, and a resized job took its first only once all bins had two checkpoints past the takeover. A loss before that had nothing to go back to.
If Kafka went back past the takeover, the job stayed stopped. And `--keep-state` had lane 0 forward the added lanes' records from before the takeover, which they had read themselves, so those counted twice.
All three were found by reading.

## What ended it

| Case | Now |
|---|---|
| The first restore point | It is sealed at once after the takeover, though its checkpoints are from before. An added lane then replays from another lane's partition, so that partition's losses halt it, and its trimming waits for it. |
| A loss of only what the new layout has derived | The divided savepoint serves as a point, with the takeover's ends as its seal (`JobStart.ofResized`). |
| Kafka forgets the takeover | The store has the successor's spec and the decision. `TakeoverGuard` amends the job's record again, and the new layout finds its own losses. |
| Kept state, and a partition that reuses offsets from before its splice | The splice moves back to where the new records begin. The lanes also forward again for the times at which they are silent, since the former layout's copies may be lost. |

Going back to the former layout was not built. Its files are deleted soon after the takeover, and its bins would have to withdraw output that bins with other numbers have sent. That leaves [splice-4](splice-4.md).

## What the first version missed

The first version passed 18 runs that compared only state. `ResizeLossTest` now draws one of eight parts of Kafka, and the steps of the resize at which it is backed up and put back. It also judges each answer that stands.

- With kept state, a former layout's answer stood for a lost input that the state lacked, and the next answers repeated its count. That is now refused until the operator names the sinks.
- `--keep-state` asked where an annex's new records begin, which no operator can know. An annex has only copies, so it is read again from its last seal.
- A loss in an annex ruled out the first state, although the former layout had never used the annex.
- By reading: a cluster's ledger that had gone back to the dividing of the state would have had the leader divide again, over the checkpoints and the stored spec of the layout that had taken over.

## Whose output is it?

Ordinals begin again in a resized or restored job, so after a loss it has to know which of a sink's records are its own. There were two rules, and each was wrong in one case. `InheritedSinksTest` has both.

| Rule | Where it failed |
|---|---|
| The counts went by logical time. | A restored lane rejects its first keyless records a millisecond before the savepoint's time. They were counted, but left out of the consumer's map. |
| Withdrawals from a compacted sink went by the offset at which the job began. | A sink that has gone back to before that offset puts the job's own records there. After a second loss, a key kept the value of a lost input. |

`OutputStart` is now the one rule. A restored job goes by offsets, and by time once a sink may have gone back to before its start. In that last case its keyless rejects from that one millisecond pass for its predecessor's, and so always stand.

## What was run

With all of these fixes, `ResizeLossTest` passed its 16 fixed cases, of which one is splice-4's expected failure, and 16 drawn accidents (seeds 0 to 7 and 1000 to 1007). That is a small sample of the accidents that it can draw.
On a real cluster, `experiments/resizes/losses` passed `before` and `after` once each. `during` and `twice` were not run on the final code.
An earlier run of `before` was given up after its resize had not taken over for nine minutes. Its job has no input then, which [the rehearsal](../resizing.md) did not yet allow for, and the machine was starved too.
