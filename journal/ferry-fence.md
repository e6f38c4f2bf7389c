# Fencing old ferries

## The problem

A bridge's copies were never fenced, since any two ferries send a lane the same records, and bins drop repeats. That fails once the two have different rules, as when a worker of an earlier release
sleeps through the rise to format 5 and copies before it reads its ledger. [limit-1](bugs/limit-1.md) named one case. `WokenFerryTest` runs a ferry with the old format and limit, and showed three.

| The old ferry | Result |
|---|---|
| Reaches a large record before its successor | Its next copy makes the successor's copy of the large one look like a repeat, so that never counts. |
| Reaches it after its successor | The record has counted, and is rejected as well. We had wrongly guessed that it had to overtake. |
| Reaches any records first | They count as they come, and its frontiers ignore the declared lateness. |

By reading, it would also copy other jobs' records that the job has declared to be left out.

## Options

| Option | Verdict |
|---|---|
| Raise the limit once old workers' leases have ended | No lease covers copies, and this leaves the wrong times. |
| Fence their producers in Kafka | Released code cannot be changed to send its copies through a fenced one. |
| Pass over old copies from an offset in the job record | Workers read that record at different moments, so replays would differ. |
| Pass them over once the lane is `SORTING` | Old frontiers look like new ones, and a lane that has had no copy is not yet sorting. |
| A frontier of a new kind, which shuts out the old forms | Chosen. The lane's own records decide, as with an exchange's terms. |

## What the fence needs

- **Old progress must not count.** Copies behind the fence are acknowledged but have no effect, so a successor that began after them would lose them. A ferry fences only after it has read the raised format, so progress before that ledger record is true. After it, progress must say `fenced`.
- **A ferry of this release begins again at the rise.** It writes the old forms until then, and may have been deposed and fenced without knowing it.
- **The limit waits for every fence.** The leader takes the bridged topics' ends only once all progress says `fenced`. Any old copy that counts was appended before that, so all records which that ferry had passed lie before those ends.
- **`migrate` fences too,** since days may pass before a new ferry starts. See below.

## Cost and limits

A job that began with format 5 has no fence, and pays one comparison for each record. A fenced lane looks up each copy's header once more. Neither was timed.
A fenced lane counts as sorting even under arrival time, and no detour applies a copy of the old form.

## A paused worker during `migrate`

`migrate` first fenced just after it had amended the job record. A worker that was only paused, and woke between the last check and that fence, copied by the old rules beyond the recorded ends.
The gap was wider than we had thought. Nothing fenced that worker in the sinks until the job started, so it could also send rejects that the cutover did not count, and outputs that the replay had not compared.

Fencing the ferries first is not enough by itself: the old bridge could then publish a checkpoint over copies that had no effect, and a second attempt would begin after them.
So `OldNodes` evicts each owner in the ledgers, fences it in the sinks and exchanges, and only then fences the ferries. All checks then run again, and only their second answers are recorded.
A lane's old copies end at its first fence, whichever attempt wrote that. `PausedWorkerTest` writes at both moments.

The price is a second replay. If only that one fails, neither release runs the job until its code is mended, and nothing is lost.
