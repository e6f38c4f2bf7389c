# Noticing a replay that differs

## The problem

Exactly-once output rests on the successor computing what its predecessor did. At 37ff8eb a job that broke this rule was caught
after a move, but not after a crash: a scan knew how many records had been sent, and no digest of them. Reading the check for
moves showed four more holes.

| Hole | What got through |
|---|---|
| A scan set the digest to 0, and 0 was never compared | Any difference after a crash |
| The digest covered values alone | Equal values under other keys, or at other times |
| A channel was compared only when the replay came to its last sent record | A replay with fewer records on one channel, while the other channels went on sending |
| Exchanges are not scanned | A random `keyBy`: the repeat goes to another key, and is counted twice |
| A follower compared only output that it still held | A follower that had differed before the last checkpoint |

## What we did

Each record in a sink or an exchange carries the digest of its bin's records there, in four more bytes of its header. A tenure
starts only when `ReplayCheck` has seen its copy reach every digest of the cut. If the copy's time passes the cut with records
missing, that is a difference too. A copy that has dropped the output which would tell is loaded again from the checkpoint.

New jobs' digests cover keys and times. Digests are stored in checkpoints, and copies can change their rule only at the same
record, so jobs from 0.1.0 keep the rule of values alone.

## Sinks

The scan could have summed up the records that it reads, at no cost in bytes. It would have to start at exactly the
checkpoint's record, which it learns only when the checkpoint is open, and it could never start later. The header was simpler.

## Exchanges

This was the hard choice. None of the losers was built, so their costs are arithmetic.

| Option | Cost without failures | Misses | Verdict |
|---|---|---|---|
| A ledger record before each frontier report | Up to 40 appends a second for each writer, on the alerts' path | Nothing that was applied | Doubles the requests, which are what brokers charge for |
| Digests in the frontier reports, kept by the leader | Small | Records after the last report, and any restart of the whole cluster | Too many holes |
| Receivers remember each sender's last digest | A header to parse for each record and reader | Whenever the receiver is replaced too | The wrong bin stops, and its own successor would go on |
| Trust the sinks' digests, where a stage has a sink | None | The random `keyBy`, which is the likeliest mistake | Rejected |
| **The successor reads the exchanges' ends** | About 20 bytes a record | See below | Chosen |

Every writer's records share an exchange's lanes, so at 400 workers the read could be hundreds of megabytes. In 0.2.0 it was bounded at
524,288 records in all. A bin whose last record lay further back was compared by its sinks alone, so in a job that re-keys a million
records a second, the second that it takes to notice a crash hid every difference.

| Way to close that gap (reasoning) | Verdict |
|---|---|
| Start the tenure, and finish the read meanwhile | The bin would send on a replay that is not yet known to agree, and would have to keep a digest for each record. |
| Read on only if the replay has produced records that nothing was compared with | It misses a replay that produces none. |
| Stop at each bin's last record | One quiet bin takes the read all the way back anyway. |
| **No bound, and a later start** | Chosen. The read keeps no record, and marks put its start a few seconds back at most. |

The read used to go back to the checkpoint's logical time. Without the bound, that is the whole exchange in a backlog or a backfill, whose
logical time is hours or years old. Checkpoints and marks now say when they were taken by the log's clock, and the read goes one second
further, for the brokers' clocks. Its stretches grow to 65,536 records and no more, which bounds what it reads in vain. The price is that a
takeover waits for the read wherever those seconds hold more than the old bound. We did not time that case.

What a paused writer added after that read was not compared, until [exchanges were fenced](fenced-exchanges.md).

## A wrong guess

We first let a successor compare every digest that it inherited. But an exchange's count in a cut can be older than the
checkpoint, so "the copy is past that place and we did not see it" is not always a difference. A scan now forgets inherited digests and
finds them again.
