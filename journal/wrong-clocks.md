# Wrong clocks

**Problem.** Runs of 0.4.0 with stepped clocks showed three losses. A leader that was two days ahead for 20 s deleted 15,000 retained inputs. A broker that was eight days
ahead for 5 s deleted 3,000 outputs, and its lane closed no window for eight days. A source that had fallen back to `CreateTime` let a device's timestamp do the same to its lane.

## A lane's time

A stamp alone cannot tell a wrong clock from a long outage. Something has to decide, and every replay has to find that decision. Only the last option was built.

| Option | Verdict (reasoning) |
|---|---|
| Bound each step of time | An outage of a day would take as many records to pass, and misdate them all. |
| Let a worker pass a leap if its own clock agrees, and record only refusals | One worker can refuse a stamp that another, reading a minute later, has passed. |
| Record each leap in the ledger | The ledger would grow with every event of a sparse lane, and would have to agree with the lane through summaries, trims and losses of either. |
| Have Tidewater's own brokers stop leading when their clock jumps | It does nothing for another Kafka, or for `CreateTime`. |
| **Settle the stamp by a later record in the same lane** | Restore points and `verify` need nothing new. The price is a second read of whatever lies between the two records. |

A worker may confirm a stamp but never contradict one. With only its own clock and the broker's, it cannot tell which is wrong, and a worker that is half an hour behind
would misdate every event that follows a silence. A confirmation needs no leader, so a declared source still waits for nobody.

An overruled record does not take the lane's last time, which may be an hour old in an idle lane. Nor does it simply take the ruling's, which may be a day late after an outage.
It takes the earliest time by which it is known to have arrived.

### What we got wrong

- We first meant to read ahead among committed records only. An open transaction would then have held up the records before it.
- The first version doubted only leaps. A test whose broker ran at five times the pace took its lane 30 s ahead in 10 s, in steps that were each small enough. A ruling that contradicts its own
  stamp now has the lane doubt every step. That is the one piece of state which checkpoints carry for this.
- The scan that asks whether an exchange has heard of an input went by that exchange's stamps. With a broker eight days ahead or behind, it let an input be rejected whose output had been sent.
  It now reads to the proven end, and believes no stamp that lies before its record's own logical time.

A clock that is behind is only named. The leader could move such a lane on with rulings, but nothing is lost or stuck for good without that.

### Cost

`experiments/event-cost` ran one build with and without the check, in turn, on a busy machine. The differences are within its noise, which was large, also in the bytes.

| Run | Without: ns an event (least), bytes | With |
|---|--:|--:|
| 1 | 2,429 (1,653), 496 | 2,286 (1,658), 576 |
| 2 | 2,258 (1,759), 496 | 2,209 (1,483), 496 |
| 3 | 3,052 (2,184), 2,967 | 2,343 (1,847), 496 |

The first event after five seconds of silence waits for one more append and two fetches. We did not time that.

## Deleting

| Option | Verdict (reasoning) |
|---|---|
| Compare stamps with the brokers' time | One broker's clock then deletes. |
| Compare them with the earliest of all clocks | A broker that was behind has made fresh records look old. And a cluster on one machine has only one clock. |
| **Note the partitions' ends, and age the notes by running time** | No stamp is involved. Each round counts for the lesser of the time that the leader was awake and the time by the agreed clock. |

Records therefore stay for longer by the time that the job was down. An upgraded job takes its first notes from stamps, or its topics would grow to twice their size once.
Sinks go the same way, which ends [K2-9](bugs/K2-9.md). Their adopted retention is in the job record, since a sink with -1 and no record looks like one that its owner wants kept.

The simulator's janitor trims sinks as early as it may. Two of 500 seeds then reported a loss: a stale broker had given a mark an end that was lower than the one already trimmed to.
Marks and checkpoints now record no offset behind those in the ledger.

## The way back

| Option | Verdict (reasoning) |
|---|---|
| Let the lane go on from where it is, at the true pace | Every window would be labelled eight days late, and later stages would wait for the other lanes. |
| Move all lanes ahead, and subtract the difference for the job | The healthy lanes would fire eight days of timers and expire their state. |
| Lower the checkpoints' times | See [clocks-1](bugs/clocks-1.md). |
| **Go back to a restore point, and put a ceiling on the stamps** | State equals a run over the corrected input. The job's start serves as a point while all input is left. |

With `testing/fault-scripts/clocks/time-set-back.sh`, the fleet job closed windows again after a leap of eight days, once under 0.4.0 and once under 0.5.0.

## The rules in 0.5.0

The leader takes the median of its own clock, each broker's clock, and the workers' clocks, which have one vote together. A worker does the same
with its own clock, the brokers' and the leader's result. While the brokers are within five seconds of that median, every node goes by them.
`status` names each clock that is further off.

Standby coordinators hear the workers' clocks too, so a new leader has their vote from the start. Only a node that has heard from no peer, and from just one broker, has two votes.
If those disagree, it takes the earlier time until it has a third.

### Timestamps that cannot be right

An event normally counts at the timestamp that its broker gave it. A lane doubts a timestamp that is more than five seconds later than all before it,
and waits at that record until the doubt is settled.

| Case | What happens |
|---|---|
| The lane was idle, or the job was stopped | A worker confirms that the time has come, and the event keeps its timestamp. That takes one more trip through Kafka, and no leader. |
| The broker's clock is ahead | The leader overrules the timestamp. The event counts at the time of that ruling, or at the next sound timestamp in its lane if that is earlier. |
| The source has been set to `CreateTime` | Every producer's timestamp is overruled in the same way. |
| The broker's clock gains time in small steps | Once it is five seconds ahead, its timestamps are overruled too. |
| The broker's clock is behind | The lane's time stands still until the clock is right or has caught up. Its events count at that time, and windows and later stages wait. |

While a lane's timestamps are being overruled, it needs a leader and its output comes a little later. Confirmations and rulings are
records in the lane, so every replay and `verify` come to the same times. A lane that has a backlog reads it once
more to find such a record. Bridges have rules of their own.

## The sixth rules

[engine-1](bugs/engine-1.md), [engine-2](bugs/engine-2.md) and [J-7](bugs/J-7.md) showed that one clock could still misdate events. Only the options in bold were built.

| Option | Verdict (reasoning) |
|---|---|
| Let a confirmation cap the backlog before it | No lane leaps, but the backlog's events still count late by the whole error. |
| Have the leader move a slow lane on with rulings | The first event after a silence would count at the time of the one before. |
| Take the error from a confirmation's own stamp | An append that waited for a broker looks like a clock that is ahead, and one worker's wrong clock would date events. |
| **Take the error from a ruling's own stamp** | A ruling is asked for only once a clock is suspect. It needs no new record, and no new state in checkpoints. |
| Give each machine one vote | Containers hide which nodes share a clock. |
| **Keep the course against a node and one broker** | It is one rule for workers, the leader and the aggregator. |

A ruling's *error* is its stamp less the time that it names, if that is over five seconds either way. A stamp that it settles loses that error if the result is no later than the ruling, and:

- for a clock that is ahead, if the result is not behind the lane's largest stamp;
- for a clock that is behind, if the stamp is behind the lane's largest, or within 15 s of the ruling's own. An older one may be from before the clock fell behind. So is any that a stamp beyond the ruling's own follows, and it is left alone. Our first version lacked that, and moved the end of a rightly stamped backlog to the present.

Each of these comparisons with the lane or the ruling allows five seconds.

## A clock that all nodes share

In [tide-1](bugs/tide-1.md) and [tide-2](bugs/tide-2.md), one machine cast both the leader's vote and the workers'. Only the option in bold was built.

| Option | Verdict (reasoning) |
|---|---|
| Move only those stamps forward that are behind their lane's largest | A broker that loses time in small steps, or falls behind during a silence, would misdate events again. |
| Have the leader rule on nothing that no broker bears out | A single broker that is wrong would stop its lanes. |
| Let two brokers win a tie | It does nothing for a single broker. |
| **Keep the course that a broker keeps, until a broker agrees with the nodes** | The monotonic clock shows who jumped. It changes no record and no replay, but cannot help nodes that [start with a wrong clock](bugs/tide-3.md). |
