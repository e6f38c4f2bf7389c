# Going back after a loss

## The problem

In 0.4.0, `accept-loss` fitted each halted lane's newest checkpoints to what was left of its logs. State could keep the effects of lost input, so a bin could have two pasts, and
stages could disagree. Each patch left a remainder: K2-1, K2-8, K2-49, record-3, late-3, solo-1, keel-1 and seeds-7.

Now every lane goes back to the newest whole [restore point](restore-points.md), and all that was derived since is made again. That deleted the last checkpoint of halted lanes,
the search for the place of a loss by timestamps, the matching of waiting exchange records, and the second try of a forked bin.

## Choices

**Stale writers.** Copies, frontier records and a bridge's progress are not fenced, so a writer that wakes late can append them after the rollback.

| Option | Outcome |
|---|---|
| Pass over a range of offsets | Kept for an exchange's data, which is fenced. It misses whatever lands later. |
| A new version of the origin and of both frontier records | Three stored forms would change for every job. |
| One more header, only after a rollback | Chosen. A job that never goes back pays nothing. |

Reports to the leader carry the same number. The aggregator forgets everything when it hears a higher one, and ignores lower ones. So it needs no signal from the acceptance, and
a deposed leader marks its own frontiers as stale. `Bridged` needed the number too: without it a late record made the new ferry skip input, which `RollbackTest` shows.

**Comparing output.** The old `OutputInDoubt` was filled by the takeover's scan. It forgot after two million records and at a handoff, and a mark made a later scan start past the records.

| Option | Outcome |
|---|---|
| A larger budget, and no moves meanwhile | Not built. A budget would still decide what is repeated, and a worker's death cannot be put off. |
| A window of ordinals for each bin | Not built. A bin with half of a lane's 20 million records would read them about 1,200 times. |
| Record the offsets in the ledger, and compare in the outlet | Chosen. It indexes them in chunks of 65,536, and keeps the digests of eight. Output waits behind the usual barriers while a chunk is read, so marks, checkpoints and handoffs needed no change. |

The janitor at first trimmed the doubted records, because the checkpoints' scans had been moved past them, and the replay then repeated them. `Rewinding.trimmed` found that. They now stay until
the lane's checkpoints and points have passed their time, which in a lane without input may be long.

A stage that no lost source feeds has nothing in doubt. Its output is counted by ordinal up to the fences, however long it ran on after the loss.

**Listing abandoned output.** The exact records are known only after the replay. The command lists the offsets that hold them all, and workers log each bin's first ordinal. The first real run listed
empty reject topics, because fences' markers take offsets, so the leader now looks for a first record.

**Keeping state** goes on from the newest checkpoints, and not from the newest point. They hold more, and exist also for a job that has only just reached format 5. They are no consistent cut, which left [kept-1](bugs/kept-1.md) until [only some bins kept them](keeping-state.md).

**The job's empty start is no restore point** for a loss. After an emptied Kafka it would always be whole, and `--yes` would erase all state.

## What was run

- `SurvivorsCount` checks `Rewinding` from the logs alone. 3,000 seeds from 100013 passed, and later 999 of 1,000 from 500013. The one failure kept its state, and is kept-1.
  An early sweep also had first-format bridges, which repeated output and have since been removed.
- `experiments/going-back/run.py` ran on one real broker and three workers, with 10,000 records a second offered. A worker was drained and another killed during each replay. The machine was very busy.

| Lost | Inputs counted exactly | Abandoned, all listed | The command took |
|---|--:|--:|--:|
| One source partition. The load ended early, when its queue filled. | 312,760 | 200,659 | 20.7 s |
| The whole disk | 670,857 | 0 | 22.6 s |
| An exchange, a bridge's copies, two sinks and a ledger | 873,271 | 0 | 22.3 s |
| A source's and a bridged partition, an exchange, two sinks and a ledger | 763,165 | 149,986 | 12.0 s |

Each round of questions that found a lost landmark took 1.1 s, and points were tried one after another. The last row asks about all points at once.

## Cost

An event's path gained two checks of empty collections. `experiments/event-cost` compared the commits before and after in turn, four times, on a busy machine, and shows no difference beyond its noise.

| | Thread CPU for each event, ns | Bytes allocated |
|---|---|---|
| Before | 2,997, 3,647, 3,410, 2,937 | 1,478, 1,500, 3,974, 1,544 |
| After | 2,927, 3,468, 2,786, 2,946 | 1,549, 1,502, 1,590, 1,502 |

## What an acceptance keeps in 0.5.0

In `owners --history`, each bin's history starts again at the restore point, so the new tenures can overlap earlier ones in time. The ordinals at that break are marked as not exact,
since the earlier tenures' output stands wherever the replay agrees with it.

An upgrade keeps its time, as long as the store, a running leader or any lane still knows of it. Going back does not undo a decision to reject an input either, though [later releases do](bugs/ledger-1.md).
The exception is a lane in which more than 1,024 inputs have broken the job's code since the point, because its ledger forgets the older decisions.
The replay then tries those inputs again, and all output since the point's checkpoints is listed as possibly abandoned.

In a lane whose bins, times the topics that its stage writes to, exceed 262,144, a new leader has to collect the counts again, which can take a few minutes. Until then a bin's `count` and `reachedMs` are 0.

You need not examine a whole sink. For each partition, `accept-loss` lists a range of offsets that holds all that the latest acceptance abandons, and `--json` has the ranges of every acceptance, in
`outcome.abandoned`. They are made before the replay, so they also cover records that stand. Start reading at the lowest of them.
