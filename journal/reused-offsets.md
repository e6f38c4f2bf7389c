# Stored offsets after a loss

When a job keeps its state after a loss, a partition's offsets are used again. Five bugs came from offsets that had been stored before such a loss, and were then compared with new records.
So we listed every field that holds an offset of the input.

| Field | What keeps it true |
|---|---|
| `JobSpec.startOffsets`, `loadedBefore` and `historyEnds`; `Beginning.earlyBefore`; `Migration.ends`, `copyFrom` and `rejectFrom` | A ferry works with a spec that `Reuse` has cut. |
| `Restoration.Copied` and `Former.rejectedTo` | The same, also in a source's lanes. A savepoint stores the `Reuse`, so the next restore inherits only what is left. |
| A bin's last copies, and its waiting records | They carry the count of the losses before them. A savepoint's export cuts them by the later ones. |
| `Inheritance.offsets` of a source, and checkpoints | The acceptance moves the checkpoints. |
| `Resizing.places` and a takeover's ends | `Rewinds.reusedFrom`, which asks `Reuse` about the losses since the resize. |
| A bridge's `Progress` and `Gaps` | The acceptance lowers them. |
| `Inheritance.offsets` of a sink | `OutputStart` lowers it by the rollbacks. |

Two uses of `Migration.ends` are not cut. `SizeLimit` keeps the older limit at reused offsets, where all ferries must agree, and rejects what passes it.
`Layout.sourceTimeFrom` is an offset among a bridge's copies, which a lane's reader lowers to where an acceptance has had them made again ([backup-1](bugs/backup-1.md)).

## Options

- **Amend the job's record at an acceptance.** The record and the ledgers would have to change together, and acceptances that 0.5.0 has made would stay wrong.
- **Compare with `reusedFrom` at each use.** Two places did, and all others had forgotten it.
- **Have a restored job go on raising its origins,** as a resized one does. Every reader of savepoints would have to know of raised offsets.
- **Cut the spec once, where a ferry or a lane learns of its losses.** We chose this. It adds nothing to an event's path, and the code that uses the offsets is unchanged.

A savepoint that 0.5.0 took after such a loss has no trace of it, so a restore asks its job's ledgers, and refuses it.
