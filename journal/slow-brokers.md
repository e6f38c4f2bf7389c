# A slow broker

## The problem

A broker with a slow disk goes on sending heartbeats, so it keeps its partitions. It serves its followers late, and after 3 s drops *them* from the in-sync set.
With 20 ms added to each of one broker's disk calls for 20 s, scores waited for 20.4 s, the coordinators' lead changed five times, and `status` blamed the two healthy brokers.

Unless it says otherwise, a run is of `experiments/slow-brokers/run.py`: three brokers, two coordinators, two workers and 5,000 events/s on four cores, of a machine whose load average was 80 to 200.
`verify` passed after each. Trust the times to a verdict more than the latencies.

## Finding it

| Option | Outcome |
|---|---|
| The in-sync set | It accuses the victims. |
| The time that appends take, by leader | Not built. An append waits for all followers, so with three brokers one slow disk delays every leader's. |
| A probe topic with a partition for each broker | Not built. Coordinators have no right to create topics, and its leaders would need keeping in place too. |
| Comparing the followers of each leader, by their logs' ends | Built first, since two followers of one leader are a fair trial. **Alone it failed.** The slow leader stalled the producer and the workers, so the healthy leaders had nothing new for it to trail in. After 17 s it convicted a *healthy* broker, which the slow one had served last. |
| That, and how late each broker answers the question. A suspect's word does not count | 1.8 and 2.3 s in two faults, but 6.9 s in the third. Once its clients are all blocked, a slow broker's queue empties and it answers quickly. By then it had dropped a follower, and the move took until 11.5 s. |
| **Those, and how long a leader keeps all of its followers waiting** | Named after 1.7, 1.7, 1.7 and 1.9 s, and without partitions after 2.2, 2.3, 4.0 and 2.0 s, at a load average of 204. No healthy broker was named. |

The question was `ListOffsets` as a debugging replica, and is now [a consumer's fetch](consumers-requests.md). Followers answer it too. It costs each coordinator ten requests a second for each broker, and two for metadata.

The least delay that counts was 50 ms at first. A broker that ran for a tenth of the time then looked well as soon as it led nothing (1 to 13 rounds of 20), and would have got its partitions back.
Replayed with 20 ms, the same record had it trail in up to 20 rounds. Healthy brokers in calm stretches trailed in at most 7, and 14 convict.
One healthy broker did trail in all 20 just after a late election, which is why only one replica of a partition can be slow at a time.

An hour of made-up overload, with random delays at every broker, still convicted each of them. Comparing the brokers' counts in the same 20 rounds did not help.
So a broker must also have trailed four times as often as the median broker has over about ten seconds.

Silence alone convicts nobody, since it may be the coordinator that is cut off. Kafka deals with a broker that is really silent.

## Moving the lead

Kafka elects only the first replica on request, so the order is changed first. That also keeps Kafka's own rebalancing from handing the partition back.
The calls go through Tidewater's client, because the admin client picks any broker, and the slow one's metadata was over 10 s old in these runs.

The former orders are kept in the store. The cluster's ledger may be on the slow broker. Working them out from the layout would need no record, but would overrule an operator's own choice.
With the leading coordinator killed as the fault ended, its successor restored every leader 43 s later.

## What is left: the slow follower

**Output is not prompt again while the fault lasts.** From 5 s after the fault's start until its end:

| Fault | Scores' median, ms | p99 |
|---|--:|--:|
| None, between the faults | 10 to 31 | 39 to 206 |
| A tenth of the processor (two runs) | 195; 162 | 473; 3,506 |
| 20 ms for each disk call (three runs) | 561; 162; 623 | 5,014; 6,292; 9,110 |
| 100 ms | 2,556 | 11,993 |

`bench G3` and `G3-disk`, with two workers and 5,000 events/s, took 4.3 and 3.7 s until the broker led nothing. Scores' p99 was then 3.5 and 69 times the steady one.
With `synced`, bins moving and syncs of 100 ms for 20 s, it took 1.6 s, but scores still waited for up to 14.6 s.

A follower appends its partitions one after another, so 20 ms becomes some hundreds for each fetch. It stays in sync unless it is 3 s behind. Once dropped from a quiet partition it catches up, rejoins, and delays the next append.
Workers whose appends wait that long were also evicted, which added to the waits.

Kafka has no call that takes a replica out of the in-sync set. These come closest, and none was built:

- **Reassigning the partitions without it** deletes its copies. A suspicion of two seconds would then leave all data on two disks, and cost a copy of the whole broker afterwards.
- **Replication throttles** spare replicas that are in sync, and their rate is a setting of the whole broker.
- **Unregistering the broker** affects every topic of the cluster.

So `status` asks the operator to repair or stop the broker. Since 0.7.0, Tidewater's own brokers [go on without it](slow-followers.md).

## The thresholds in 0.5.0

| Question | Answer |
|---|---|
| What counts as slow? | In 14 of 20 checks, which come ten times a second, the broker's answers or its copies are at least 20 ms late, and four times as late as those of its peers. |
| What if all brokers are overloaded? | None stands out, so nothing moves. At most one replica of a partition counts as slow at a time. |
| Can a record be lost? | No. Tidewater only changes the order of a partition's replicas, and asks Kafka to elect the first, which must be in sync. |
| Which partitions move? | Those of the job's sources, sinks, exchanges, ledgers and pulse. A bridged topic, other people's topics and partitions with more than three replicas stay as they are. |
| When does the lead return? | The problem goes five seconds after the broker has recovered, and its partitions return 30 to 40 s later. Each relapse doubles the 30 s, up to 32 minutes. |
| What if the coordinator is replaced meanwhile? | The former orders are in the checkpoint store, so the next leader restores them. |
| What if I reassign a partition myself? | A broker is not judged while it copies the partition. The partition is left alone while it moves, and keeps your order if you gave it other brokers. Check the result if a broker was slow meanwhile: a reassignment that begins at the very moment of a change of leader can be undone. |
