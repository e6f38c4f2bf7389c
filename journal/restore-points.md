# Taking and keeping restore points

## The problem

Going back after a loss needs checkpoints of all bins, and a way to tell which output derives from input that Kafka still holds. 0.4.0 had only *reserves*: older
checkpoints of one lane, kept by that lane's sweep. They said nothing of the logs, and held no input back, so a short `input-retention` made them useless ([K2-12](bugs/K2-12.md)).

## Choices

| Question | Options | Choice |
|---|---|---|
| How to cut | All workers capture at one time; or ordinary checkpoints with a seal over the logs, taken downstream first | The seal. A common capture fails whenever one bin is in a takeover, and costs every worker. |
| Where seals go | Rewrite the point's file with each seal; or one small file each | One file each. A store that does not sync can empty a file that is rewritten, and the point would be lost in the very power cut that it is for. |
| How many seals | All of them, 450 in 15 minutes; or only the newest; or thinned by age | Thinned. The newest is the one that a loss breaks, and each further step back is more output to compare. |
| The last look | Have the lookout ask every partition again; or have each probe look for the lookout's earlier landmark | The probe. It saves two requests for each partition, and the lookout's rounds count as ended when they fail, which proves nothing. |
| Ages | Wall time; or the time for which leaders have run, carried from seal to seal | Leaders' time. A wrong clock then ends no point, and neither does a day of standing still. |
| When a point may replace older ones | Once read back; or once it is old enough and its files are listed | Both, as *proven* and *settled*. Reading back goes at 4 MiB/s, or the state once a day, so with terabytes a proof takes hours, and ten minutes of retention would hold hours of input. Past the retention, a settled point does. |
| The point of a cold start | Detect a cold start and take a point; or keep the last seal of the term before | The last seal. A point that a clone takes already covers the clone's own fence markers, and is broken for the original. The last seal needs no detection and no mark, since seals carry their terms. The price is that a failover keeps one too. |
| Which points an acceptance ends | Delete the later ones; or record where it went back to | The record. A deposed leader's late write, or a store that is put back, would revive a deleted point. |

## What the first design missed

- A writer may be the only one to have seen records that were appended and lost between two looks of the leader. A seal taken just afterwards would seem whole. So a seal is stored only when every writer
  has been served by Kafka for a second since, it includes the landmarks of the current checkpoints, and one whose landmark cannot precede a lost one counts as broken.
  A writer that dies unheard before a checkpoint is still [K2-2](bugs/K2-2.md).
- Reserves lay in the lane's folder, so even a deposed leader's collector saw them. Points are known from the start of a term. A leader therefore sweeps no lane whose ledger shows a later term.
- For the same reason, a store that is put back under a running leader has points that the leader has forgotten. It reads the logbook again while any lane is damaged.
- Points first stood still while any bin had a recalled checkpoint, as reserves did. A bin keeps those until it next publishes, so one quiet lane stopped all trimming. Its own lane now keeps their files and input.
- A proof of an end that waits for 20 s counts as a stall of the leader's log. A seal gives up after 15 s.

## The store's holder

A random token in the ledger and in the store was planned. The logbook's landmark of the cluster's ledger already is one, since it has the batch's timestamp and checksum. Three things were missing:
the ledger of an idle job never grew, a running leader never read the token again, and a clone that found the token foreign wrote its "losses" into the original's store, which halted the original too.

`StoreHome`'s notes of inodes and host names are no longer written. Two of its refusals stay, in `CopiedFolder`. Without them, trying an upgrade on a copy of a stopped 0.4.0 directory
would destroy the original's state, since that store has no point yet ([admin-2](bugs/admin-2.md)).

## Cost

Nothing is added to an event's path. A seal asks each partition for its proven end and fetches up to two batches, 64 partitions at a time, and sources twice. That is about as much again as the lookout's round, at the same
pace: 102 s for 1,024 lanes. It writes one file and deletes one. A point's manifests are read when it is new, when it settles and while it is read back, and in no other sweep.

With `sim/scale 400`, which has 131,072 bins in 136 lanes, points and the store's token took 12 of the 467 profile samples in coordinators. Most of the rest placed standbys. A point's file had 32 kB, and a round comes
every 14 s. The longest single step was 158 ms for the first point and 90 ms for the second, in a cold JVM on a busy machine. These are single runs. No large real cluster was run.

## What was run

| Run | Result |
|---|---|
| `store-power-cut.sh` in `testing/fault-scripts/restore-points`: 40 s of retention, the store's last writes emptied, and the workers' disks gone | All 3,800 counts were right. |
| The same on a store that 0.4.0 left, with its default retention | All 1,300 counts were right. No input had been trimmed, so this shows that the store opens, and not that a reserve was needed. |
| `cloned-disk.sh`, with the clone first and then second | The original's counts were right. The clone that came second changed no byte of the store. |
| `testing/outside-check/lost-logs.sh`: the fleet job at 2,000 events/s with moves, and a worker killed in each replay. All of Kafka, a source and a sink went back in turn | 707,037 outputs equalled the outside model's, and 43 more were listed as abandoned. The source had hardly grown before its loss, so this run tested little lost input. |
| The same with an exchange, a source and a lane's ledger | 795,682 outputs equalled the model's, and 17,226 more were listed as abandoned. |
| `Rewinding.trimmed`, 80 seeds | All passed. |

The clone's first run showed that `up` told the operator of a copy only to see `accept-loss`, which would take the original's store. The warning now comes with the first listed loss.

## The rules in 0.5.0

### What a point holds

A point names a checkpoint of every bin, and has a *seal*. The seal notes the end of each sink, exchange and source, and the last batch there.
It is taken in that order, so everything before those ends derives from input that the seal covers. As long as Kafka still holds all of those batches, the point is whole.

The checkpoints are ordinary ones, so a point costs the workers nothing. The leader pins new checkpoints every five minutes. In between, it adds a new
seal for the same checkpoints every two seconds, or with over 20 lanes once in a tenth of a second for each lane. Older seals are thinned out, so a job goes back about twice
as far as its loss reaches, at most.

### How long points are kept

The files of a point are never deleted while it is kept, and the input since its checkpoints is never trimmed.

A new point is *settled* once it has been in the store for a whole interval and all of its files are still there. It is *proven* once the leader has also read those files back.
The newest settled point always stays. These stay too, until the job has run for `input-retention` since they were taken:

- The two newest proven points, and the one that is being read back.
- The points that were the newest when a leader began, after a restart or a failover. Of these, the oldest and the newest stay.

So there are usually three points, the oldest 10 to 15 minutes old, and up to two more after restarts. Points share their unchanged files. The usual three take as much room as
15 minutes' changes to the state, and each of the others can take as much as the whole state.

If `input-retention` is under 20 minutes, the interval is a quarter of it, and at least a second. A store that acknowledges writes from memory must have written them out within
one interval. Some S3 servers do acknowledge from memory, and Linux takes up to 35 s. So with an `s3://` store, points and their input are kept as if `input-retention` were three minutes at least.

No point is taken or dropped while a loss is open. While a lane's files are damaged, no new checkpoints are pinned and none are dropped. Input is then kept in every lane, so watch the brokers' disks.
Workers repair only their newest checkpoints, so a store that is put back from a backup loses the later points. The leader takes a new one as soon as the repairs have ended.
If the leader cannot take a seal for five minutes for another reason, `status` lists that as a problem.

A job of an earlier release gets its first point when its format has risen to 5. The *reserves* that 0.4.0 kept for damaged bins stay until a point is settled.

`up` and `node start` also refuse a copy of a cluster's directory while the original is on the same machine with the same store. A store that only 0.4.0 has used has no restore point, but has a note of its directory in `home/folder`.
They refuse any other directory until you delete that note. An earlier release left no note, so they refuse a directory whose nodes last ran at another path, until you delete its `cluster.json`.
