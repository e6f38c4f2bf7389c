# Upgrading a job that replays

**Problem.** Moves, takeovers and `verify` all replay input, and rely on getting the same output again. If a node
simply restarted with a new jar, it would run old input through new code. Its outputs would then be numbered differently
from those already sent, and results would be lost or repeated. So the version that handles an input has to follow from
the lane, as everything else about a bin does.

**Options (reasoning; only the last was built).**

| Option | Why not, or why |
|---|---|
| Stop, checkpoint everything, restart with the new jar | Output stops meanwhile. A damaged checkpoint sends a bin back to an earlier one, across the change. |
| A list of versions and times that workers read from the cluster's ledger | A worker that reads it late has already passed the time with the old code, and its successor would not. |
| One time for all lanes: announce it, have lanes wait there, and commit only if all heard in time | The simplest to explain. But every lane stops at that time if the leader is away, and it needs votes, a verdict and an abort. |
| **A signed record in each lane; the version begins at its time, or where the record lands if that is later** | Chosen. No lane waits for another or for the leader, and nothing has to be undone. |

The price is that a lane which hears late has a time of its own. The default notice of 5 s makes that an effect of
outages only. Checkpoints record each lane's time, and `status` shows the latest.

**What followed.**

- Leaders keep no record of their progress. A lane ignores repeats, so a new leader appends whatever a lane's checkpoint
  does not show.
- A version's id is the SHA-256 of its description, which holds that of its jar. Two operators cannot overwrite each
  other's files, and a damaged jar is noticed before it runs.
- A cursor's time does not reach a version's before the code is loaded. That is one test for each record, and the rest
  of the engine never meets a missing version. With the versions hidden from the store, a restarted cluster waited and
  said why; with them back, it went on, and all 1,164,089 scores across four upgrades equalled the reference's.
- The reference runs a later stage as one lane, so it picks the version by the lane that a key hashes to. `verify` works
  the times out from the lanes, not from the checkpoints. If a record reaches an exchange late, while `verify` is running,
  the check can miss it and report a false difference.

**Simulation.** A third of the seeds with faults and commands upgrade one to four times, at a notice of 1 ms to 3 s, and
code takes up to 2 s to load. Seeds 0 to 2,999 pass. Each rule was removed in turn:

| Rule removed | First seed to fail |
|---|---|
| A version never begins at a time that its lane has touched | 69 |
| A checkpoint carries the job's versions | 3 |
| A cursor waits for a version's code | 6 |
| A new leader announces upgrades again | 999 |
| Timers that an event passes may be those of any version | none of 1,500, then 42 |

The last went unnoticed at first, because no simulated version had a timer that wrote where only events had. They now do.

**Cost.** The event path gains that test and one comparison of times. We could not resolve it by measuring: on a machine
with a load average of 140 to 400, `bench T1 --scale 0.1` gave 50,000 and 77,000 events per CPU-second before (a third
run did not finish), and 49,000, 46,000 and 40,000 after. These short runs are mostly warm-up, and they do not rule a cost
out. On the same machine at 10,000 events/s, the p99 of scores in the second of an upgrade was 45 ms, and 33 to 51 ms in
the three seconds before and the one after. Seconds with 83 and 303 ms followed, and one with 807 ms came 11 s later, all
three for causes that we did not find.

**Found on the way.** Two jobs on one Kafka both had a sink named `spent`, and `verify` reported the other's records. It
could have been worse: a takeover counts the records that it finds in a sink, and would have skipped its own results.
A job is now refused at creation if another job has one of its topics, or if one of its sinks has been written to.
