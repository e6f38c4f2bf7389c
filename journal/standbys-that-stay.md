# Standbys that stay

## The problem

In 0.4.0 an overload of eight seconds made all four workers of a small cluster give up standbys, and 177 of 288 bins had none for half a minute after it.
The leader halved a strained writer's standbys, and gave it none for 30 s, doubling at each relapse. Apart from that, every standby loaded its bins again each half hour,
so that its pin would not keep old files and input ([K2-46](bugs/K2-46.md)). Both left bins unprotected although nothing had failed.

## Options for lack of time

| Option | Verdict |
|---|---|
| Shorter rests | Still throws away a copy that was only late, and pays for a new one just after a peak. |
| Keep the standby, on spare time alone | A thread that never sleeps would never run it. |
| Keep it, with a tenth of the thread | Chosen. The standby falls behind and catches up. |

The tenth is a real cost: a saturated thread with standbys does up to 10% less of its own work, where 0.4.0 would have dropped them. `SpareTimeTest` shows the share, on a fake clock. It was not timed on real processes.

A standby that has fallen over 15 s behind the current checkpoint loads that if the records between outweigh its state, at 256 bytes for each record. That figure is the one that `BinLoader` uses for opening bins, and is a guess here.

## Options for the pin

| Option | Verdict |
|---|---|
| Load the new checkpoint beside the old copy, and then switch | Needs the memory and the disk twice, and downloads all day. |
| Never move the pin | The store keeps a second, stale copy of every bin for good. |
| Give up the base, and move the pin by a record | Chosen. It costs one whole upload after a promotion. |

The standby first forgets where its runs are in the store, and only then writes `Repinned`. No new safety rule was needed: a publication counts only if its base is still kept, and one with no base names only its own files.
If the standby loads the bin from its old pin while the record is on its way, the same rule refuses its first publication, and it loads again.

A run that has forgotten its place cannot be fetched again, so a corrupt local file then costs a reload of the bin.

## Not built

Standbys' cells do not leave the cache before owners'. A worker whose cache holds its busy cells only once used to shed standbys, and now keeps them and reads more from its disk.

## The thresholds and limits in 0.5.0

A thread runs its standbys when it has nothing else to do, for 0.2 ms at a time. Unless the machine has an idle core, it also
rests while it is over two thirds busy. However busy it is, its standbys get a tenth of its time. No output waits for a standby to catch up.

When time is short, standbys fall behind. They keep their files and their place in the input, and catch up when the load falls.
A standby that is behind its owner's last mark keeps none of its output, which makes its events about a sixth cheaper.
A standby loads a newer checkpoint only if it is over 15 s behind that checkpoint, and loading costs less than catching up would.
A takeover chooses between a late standby and the store in the same way.

- After about 25 minutes a standby no longer shares any files with the store's checkpoints. If it becomes the owner after that, its first checkpoint
  uploads the whole bin. Output does not wait for that, and the earlier checkpoint stays current meanwhile.
- Standbys share their thread's cache, and its budget for timers and open windows, so its own cells and timers go to disk sooner.
- A standby runs the job's code too, so a call that never ends holds up both threads, and restarts both workers.
- A job that is not deterministic drifts apart from its standby. The bin then stops at its next handoff or takeover, and `status` says why.
  If its owner dies in the moment between a checkpoint and the next mark, the standby cannot be compared, and loads that checkpoint.
- A bridge, and a lane with over 262,144 bins times outputs, keep the frequent checkpoints. In such a lane a takeover always loads the latest one.
- No standby is added until every node runs 0.3.0.
