# Repairing the checkpoint store

**Problem.** With input trimmed, deleting one live file of the store went unnoticed. The owner kept publishing checkpoints
that named it, since a run that had been uploaded once was trusted for good. At `37ff8eb`,
`experiments/store-repair/run.py … lose+kill` left a bin stopped for the whole 90 s that it waits after the killed
worker's return, although that worker's disk had the file.

**The leader finds damage, and any worker rewrites the file under its old name.** None of the options below but the
chosen ones was built. The costs are arithmetic, for 400 workers and 6 TB.

## Who repairs, and how

| Option | Why not, or why |
|---|---|
| The owner uploads the run again with its next checkpoint | The smallest change, and our first thought. It cannot help when it matters most: a killed owner comes back with no right to publish, and a drain is pinned to the old checkpoint. |
| The new owner fetches from a peer | Workers have no connections to each other, and the store would stay damaged. |
| **Rewrite the file in place** | A manifest has a checksum for every run and extra, so any process may write bytes that match. It needs no ownership, no ledger record and no new format. |

A pack's runs may by now be on several disks, so each worker patches its pieces into what the store has. Two can undo each
other. Conditional writes would prevent that, but a directory and many S3 servers have none. Instead the leader reads
the pack after each write, and workers try again after random waits. A worker that pauses between its read and its write
can still undo a repair much later, and it is then found and repaired again.

A disk did not hold a whole checkpoint. It had no manifest and no extras, and it deleted a run the moment that it was merged
away. Now each checkpoint costs one more small local file, and merged runs stay for up to two intervals.

## Who checks

| Option | Requests a day | |
|---|--:|---|
| Each worker asks for each of its 1,500 files once a minute | 864 million | Finds no wrong bytes. |
| Each worker reads its own files back daily | 1.5 million | Misses the files of a worker that is down, and the janitor would have to gather verdicts before it trims. |
| **The janitor compares the listing that it makes anyway, and reads all back daily** | 1.5 million | 70 MB/s through one coordinator. |

Lost files, the likely damage, thus cost nothing to find. Packs are read in the order of a hash of their names, since in the
order of names the reader would chase a writer's new files for ever.

## What the simulator found

The first version passed its scripted tests, a real cluster, and the first 2,500 seeds. A longer range had 16 failures
by the time that we stopped it.

| Cause | Change |
|---|---|
| Spare files could take only the room that claimed ones once had. A restarted worker began at that limit, so its first closed bin pushed out the only copy. | Inherited files do not count, and wait for word that the store is whole. Lifting the limit until such word came also worked, but broke the test that a disk levels off under constant moves. |
| A follower restored from the only copy, and merged it away. | A restored run becomes spare when it is released. |
| A bin left, the writer went on with its other bins, and their shared manifest was deleted. | Once any claim has asked to keep bytes, they are kept. |
| A bridge that fell back to its start skipped the trimmed input, as bridges do, and so miscounted its rejects. | It waits for the repair, like any other bin. |
| A standby's pin named pieces that nobody had any more, so the lane could never be trimmed. | After 20 s the standby is given a new pin. We first did that only if the current checkpoint was whole, but it often shares the damaged pack. |

Then all 2,559 seeds below 30,000 that damage the store passed.

A later range found three more.

| Seeds | Cause | Change |
|---|---|---|
| 100959, 106639 | A bound of 32 on the number of spare files (`f7aef4a`) dropped them once the store had been found whole. But a whole store says nothing of whether their checkpoint is still current. A retired writer's last copies went within a second, with under 100 kB spare, and then the store lost its own. | Tiny spare files are gathered into one. Taking the bound away also passed both seeds, but lets each move add files for five minutes. |
| 115996 | A manifest had no copy left, and the bin's next owner was idle. It takes two checkpoints to push one out, and an idle bin took one a minute. No state was at risk, but trimming waited. | A bin whose previous checkpoint is damaged is taken again at its next turn. Damage to the current one alone does not count, since the new one might share it and push out a whole one. |

## On a cluster

Three workers on one busy machine, 1,000 events/s, input kept for 15 s, and `verify --follow`, which passed both times.
These are single runs, from before the changes in the last table. A killed worker was started again after 10 s, and
the time is from then until `status` showed no problem.

| Damage | Then | Directory, under 20 MB of state | SeaweedFS, 225 MB |
|---|---|--:|--:|
| Each writer's oldest large pack deleted | Drain | 1.8 s | 5.3 s |
| | Kill | 5.7 s | |
| The same with flipped bits | Drain | | 5.7 s |
| | Kill | 2.2 s | 7.8 s |
| The store put back by 25 s | Drain | 4.0 s | |
| | Kill | 7.0 s | 4.9 s |

With so little state, later checkpoints replaced some of the directory's files before anybody needed them.

## Open

- If the store is put back and the owner's disk is lost too, the older checkpoints that came back are not used, even
  where their input is still there. The ledger counts only a checkpoint that builds on a kept one.
- A worker does not know which spare files are still current, so the limits in bytes and time can drop a last copy.
- Cells in memory are not a source for a repair. Jars and recipes under `versions/` are not checked.
- Nothing was run at the size that the costs above are worked out for.

## The checks and their rates in 0.5.0

The leader checks the store in each round of `cleanup-interval`, four lanes at a time. Where listings and manifests would come to over 4 MiB/s, lanes
skip rounds, for up to five minutes: at 6 TB they are swept about that often. A worker whose disk is crowded with spare files has a round begin every 5 s. Workers repair what it finds, and no command is needed.

| Damage | Is found |
|---|---|
| A file is gone, or a checkpoint's manifest is corrupt | In its lane's next sweep, from the listing and the manifests that collecting reads anyway. |
| A file of state is short, or has wrong bytes | When its turn comes to be read back. The leader reads 4 MiB/s, or as much more as it takes to read all live files in a day. |
| Either, in a file that a move or takeover needs | Within about a second of the failed read. |

For 6 TB that is 70 MB/s, and about 1.5 million requests a day whatever the number of workers. A sweep reads at most six
minutes' worth, so a longer `cleanup-interval` makes a pass longer too.

A bin cannot go back on its own if it has rejected an input since the point, and its lane has rejected over 1,024 more. The ledger has forgotten that decision by then, and a replay might count the input.
Such a bin waits for its files, and `status` names it. If you cannot put them back, give `tidewater accept-loss --yes`. The whole job then goes back and tries those inputs again.

`status` also reports a store that refuses to delete old checkpoints, or has not finished a request in 30 s.

Nodes put back the jars and recipes under `versions/` that they have used, even before a restart: a lost one within 15 s, and a corrupt one within ten minutes.
