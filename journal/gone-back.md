# Noticing a log that has gone back

## The problem

After a stale broker was elected, at least 15,820 of 111,165 acknowledged inputs were gone, `status` was clean and `verify` passed.
0.1.0 had three defences, and each had a hole.

| Defence | Hole |
|---|---|
| A fetch out of range stops the reader. | Producers go on, and the log soon reaches the offset again. |
| Each fetch names the epoch of the last batch. | Only a running reader has one. A restart or a takeover begins with none. |
| A refused sequence number stops the appender. | The writer retires, and its successor fills the sink from what is there. |

And when the ledgers go back with the input, Kafka is a true picture of an earlier time. Nothing in it can show the loss.

## What the broker can tell

We read `Partition.readRecords` and `DelayedFetch` in Kafka's broker. For a fetch that names an epoch, the leader looks up where that
epoch ends in its own list. It reports a divergence if it has only an earlier epoch, or if that end is below the fetch's offset. It
compares no content. So:

- If the controller's disk goes back too, the next election uses the same number again, and a regrown log passes. `GoneBackTest` does
  that to one broker, and asserts that the two epochs are equal.
- "Only an earlier epoch" could also hold of a replica that was rebuilt from a log in which compaction had left nothing of that
  epoch. We did not reproduce this, but count a divergence only if it begins at or before the landmark.
- An epoch above the leader's own is answered as out of range, just as a stale leader would answer. That still waits for most brokers to
  confirm the leader.

Epochs can also go *down*. The client never accepted a lower one, so it would have been refused for ever. It now does once most brokers
have shown nothing higher for 3 s.

## Options

None of these was timed. They were chosen by what they can prove, and by counting requests.

| Evidence | Why not, or why |
|---|---|
| The leader epoch in each checkpoint | It is reused. |
| A running hash of all records | It costs time for each event, and only a replay from its start can check it. |
| Fetch the last batch again with every fetch | It doubles the bytes of a reader that keeps up, and no fetch could wait for new records. |
| **Fetch it again after each change of leader, epoch or connection** | A log cannot go back without one of these. It costs one round trip then, and otherwise a walk over a fetch's batch headers and one small object. |

| Who keeps it for the dead | Why not, or why |
|---|---|
| Checkpoints in the ledger alone | They go back with the ledger. They are kept all the same, since they say which checkpoints a loss has touched. |
| Heartbeats that carry every landmark | 400 writers with about 100 partitions each, five times a second. And two writers' landmarks may be of different histories, so the leader would have to check them all. |
| **The leader samples each partition's end, and writes it to the store** | At most ten lanes a second, whatever the number of workers. It also sees the loss of input that nobody had read. |

The leader takes the new landmark first and looks for the old one second. In the other order a loss could fall between the two.

## Going on

Taking state back to before the loss would be cleanest, but only two checkpoints are kept, seconds apart. So state stays, and each
checkpoint is moved to the offset at which its input grew again. Three things beyond offsets had to be mended for that.

- A ledger that has gone back names checkpoints that were collected long ago. So the store has a list of each lane's checkpoints, and the
  janitor keeps those too.
- Home bins drop a copy whose origin's offset is not higher than the last. After a bridged topic's loss they would have dropped as many
  new records as had been lost. Reused offsets are now raised by a multiple of 2⁴⁸.
- Kafka gives out producer ids again, and the store's files are named by them. The lane's ledger is told every id that the list knows, as evicted.

## What we got wrong

- **Halting a lane by evicting its writers.** It needed no new message, and worked on 0.1.0's workers. In the simulator all partitions went back,
  the leader saw two of the losses, and 14 ms later it had evicted the only witnesses of the others. Their successors went on over the new
  input. Writers are now told to stop, and stay until the acceptance.
- **Writing the cluster ledger's landmark once a round.** A coordinator starts afresh at the first loss that it meets, and forgets the rest. 2 of 200
  seeds lost that ledger's end unnoticed. It is now written in every turn in which it has changed.
- **Hiding old output from the scan by moving its start.** A takeover also compares what was sent to the exchanges. 3 of 30 seeds stopped as
  "not deterministic" after the acceptance. The ledger now says which generations and times to disregard, which also repeats less output.
- **Expecting a source to repeat no more than a millisecond's output.** A lost copy from another lane is sent again by that lane's next owner. State
  counts it once, but its first output was already out. The invariant now leaves copies out.
- **Placing bins as soon as the loss was accepted.** Every writer ends at that news, and on a real cluster the first one back got all the bins. Waiting
  only for the writers that the acceptance evicts was not enough, since the others resign a moment later. Placement now waits for all, for 5 s at most.
  A leader that takes over in that moment [learns from the logbook to wait too](bugs/K2-47.md).
- `up` would have waited for owners that never come, and then stopped the nodes that accepting needs.

## Runs

`experiments/gone-back/run` uses plain Kafka, with one controller and three brokers, two workers, and the fleet job at 500 events/s. After the accident
it adds 20,000 inputs. Each row is one run, on a busy machine, so no time is given.

| Accident | Tidewater meanwhile | Partitions named | `verify` | Scores for new input after one `accept-loss --yes` |
|---|---|--:|---|---|
| Every disk goes back, with the controller's and the epochs | Runs | 15 | Fails | 4,966 of 4,966 |
| The same | Is down, and the workers' disks are emptied | 15 | Fails, even before any node starts | 4,973 of 4,973 |
| 20 unclean elections | Runs | 14 | Fails | 4,971 of 4,971 |
| None: each broker is killed, each is paused, and then all are killed | Runs | 0 | Passes, with 22,721 inputs | |

With 0.1.0 the script fails in the second row, where `verify` reports no log as gone back. The cost for each event was not measured: no code was
added to its path, except a look at an empty list for each forwarded copy.

## How a loss is noticed in 0.5.0

A *landmark* is a batch's offset, leader epoch, timestamp and checksum. While a partition holds it, it holds all that came before.

| Who | Keeps | Looks for it |
|---|---|---|
| Each reader and appender | The last batch that it fetched, or that was acknowledged | After each change of leader or connection. A reader shows nothing new until then. |
| Each checkpoint | Its reader's landmark | Before a successor reads on. |
| The leading coordinator | The end of every partition, also in the store | Every 2 s, or every 100 ms times the number of lanes if that is longer. Also at each takeover, and before a new leader places or moves a bin. |
| `verify` | | It looks for the store's landmarks itself, so it needs the store and no coordinator. |

A log can also lose records and keep its end, as when a segment file is gone. That leaves a *hole*: offsets that no batch holds. It is reported when a landmark lies in it, or when a worker or
the leader reads across it, and no later record counts until you accept it. Each hole in a partition takes an acceptance of its own.

Only a bridged topic or a compacted sink may be compacted, so a hole there is no loss, unless it takes a sink's landmark that is younger than `input-retention` and the compaction lag. A landmark that compaction has thinned is compared by its offset and epoch alone. A landmark that has been trimmed away does not count as lost.

A loss is reported only once every live broker has answered. If the partition's leader epoch has gone back too, it takes every replica, and the nodes' logs name those that they wait for.

| The partition is | These bins stop |
|---|---|
| A source's, an exchange's or a bridged topic's | Those that read it, and a bridge that copies to it. Lanes and later stages that depend on them wait. |
| A sink's | Those that write to it. |
| A lane's ledger | That lane's. |
| The cluster's ledger, `JOB.ledger-0` | All. |
