# Large failures

In 0.4.0, alerts waited 2.4 s for a killed leader, and output waited 47 s after a restart of every node, of which 14 s were replay.
`experiments/large-failures/run` kills parts of a cluster with three brokers, two coordinators and six workers, at 20,000 events/s, and says when each thing happened.

## The leader

A standby coordinator waited 2 s for the pulse, although every worker knew at once that its link had closed. Heartbeats already name the coordinators that a worker cannot reach.
If most writers have lost a link since the last pulse, the standby now claims the term after 0.5 s. A paused leader keeps its links, and still gets 2 s.
A shorter time-out for all cases would have brought more elections on busy machines. No safety rule rests on either.

## The replay

With a standby, a thread's bins were stored every 300 s or two million events, however small they were. Loading 256 bytes costs about what replaying a record does.
So they are now stored once they have had an event for each 256 bytes, and at least 100,000 events. With 25 MB on a thread, the longest replay is a twentieth of what it was.
From 512 MB on nothing changes. A small job writes to its store more often, but a checkpoint holds at most about 256 bytes for each event since the last.

Checkpoints that stay on the worker's disk would serve large jobs too. They were not built, because that disk would then be more than a cache.

## Results

Old and new took turns. Each cluster had seven to nine processors of a quiet machine for all of its processes, and they were mostly full: the faults came 14 to 35 s after the load began, while all were still compiling.
`verify` passed after each run that is listed. Five others were cut off by the time limit, so their output was not checked. Times are in seconds.

| | Before | After | Aim |
|---|---|---|---|
| Leader killed: a new one leads | 2.3, 2.5 | 1.0, 0.6 | |
| The alerts' longest wait | 4.0, 4.7 | 3.3, 1.7 | 1.5 |
| The scores', which need no leader | 5.6, 1.4 | 3.2, 0.5 | |
| Broker killed: the scores' longest wait | 2.7, and once nothing came in the timed seconds | 2.9, and once nothing came in the timed seconds | 3 |
| A rack with its broker and a coordinator | 3.1, 5.1 | 3.3, 3.7 | 5 |
| Everything: from Kafka's answer to output | 8.8, 11.4 | 9.5, 11.5, 7.3 | 7 |

The scores' waits show that the alerts' are mostly the cold cluster's. In the simulator they wait under a second (`LostLeaderTest`).

**The restart misses its aim.** These runs had only 100,000 events for each worker to replay, so the new checkpoints could make no difference, and their gain is not measured. The parts were:

| Part, in five runs | Seconds |
|---|--:|
| Until Kafka takes input | 13.8 to 16.7 |
| Until a coordinator leads | 0.2 to 4.2 |
| The leader waits for the workers to settle | 0.9 to 1.7 |
| Fences and scans, until every bin has an owner | 1.9 to 2.7 |
| Loads and the replay, on cold code | 3.5 to 4.8 |

There each node was started at once, as by a service manager. `up` starts coordinators and workers only after it has checked the topics and the fence, which adds their whole start.
Starting them earlier would let a job run that `up` then refuses, so that was left.

## The times of checkpoints and evictions in 0.5.0

A takeover from the store replays the input since the last checkpoint. These conditions stretch `checkpoint-interval`:

| Condition | The time between checkpoints |
|---|---|
| The bin has a warm standby | 60 intervals, or sooner once the thread has had an event in the lane for each 256 bytes of its state there. That count is at least 100,000 and at most two million. |
| The bin is idle | A minute |
| Its thread has over 8,192 bins of the lane | Longer in proportion |
| The lane is over a second behind | Twice as long |
| The store takes over 200 ms for a small write | Up to six times as long |

| A silent worker | Is evicted after this share of `worker-timeout` |
|---|---|
| Its link has closed, as when it is killed | A fifth |
| All of its bins have warm standbys | Two thirds |
| Its process started under ten time-outs ago, and its link is open | Twice as long |
| It is demoted, owns no bins, and its link is open | A minute, whatever the time-out |
| Most workers, and at least three, are silent or have lately come back from silences | Six times as long, if any has come back |
| Within 30 s, three workers have come back from silences without a restart | Up to six times as long |
| It has come back from two evictions in a row, and has not been on time for a whole minute since | Twice as long, and up to eight times after more |
| Its process runs, but a thread is stuck | All of it, and 10 s more |
