# What a takeover waits for

**The problem.** [Among 400 workers](where-the-time-goes.md), a paused worker with warm standbys cost its keys 9.8 s, and a killed one 4.2 s. One machine needs 1.2 s and 0.8 s.
The fence waited for all 24 partitions of the exchanges during a closing, and each taker then downloaded 230 to 310 MB of their ends before it sent anything. A release likewise waited for every exchange.
None of that concerned the lane's own sinks. No log had the phases' times, so logging them came first.

## The rule

Only a rejection needs the exchanges to be certain. Without one, all that an earlier owner of a deterministic job sends there is a repeat, and all that it reports is true.
So a tenure now ends when its sinks are certain, and its writer stays an *open sender* until the exchanges are too. [The architecture](../docs/internals/exchanges.md#open-senders) has the steps.

| Choice | Rejected, by reasoning | Why |
|---|---|---|
| Forwards count as sinks | Holding them like exchange records | They need no fence. A source that has any waits for all its lanes anyway. |
| A cut counts only acknowledged exchange records, and `Delivered` raises it | Recording the sent counts, and lowering them if the sender dies | Records about one bin then come in any order, and each only adds. |
| The second fence is the same record again | A record of its own | A new leader simply fences everything once more. |
| A release is whole if the exchanges have answered by then | Always two records | A quiet move costs what it did. |
| Withheld records have a buffer of their own | The follower's buffer | That one tells a gap by counts, which a cut that is older than the checkpoint lacks. Bins would be loaded again for nothing. |
| A mark takes its exchange offsets from the writer's own acknowledgements | Asking the brokers | That would be about 10,000 more requests a second at full size. Where the writer has been quiet, the records' stamps end the scan as before. |
| The exchanges are scanned after the sinks | Both at once | They would share the taker's thread and link while its scores wait. |

## What it gains

**On real processes.** Six brokers and four workers with standbys had ten cores and 2,000 events a second. One worker was killed while the exchanges' three brokers were stopped for 80% of the time, for 150 ms at once on average.
The commits before and after this change and [the next](comparing-standbys.md) ran in turn, three times each, with three clusters side by side on a machine that did nothing else. Windows' sinks lay with their lanes in both. All 18 clusters passed `verify`.

| The longest wait of a kill, in s: median (range) | Kills | Before | After |
|---|--:|--:|--:|
| The victim's scores, with slow exchanges | 12 | 1.7 (0.8 to 7.9) | **0.47** (0.08 to 0.62) |
| Alerts, with slow exchanges | 12 | 4.7 (3.1 to 9.1) | 3.3 (0.7 to 8.4) |
| The victim's scores, with no slow broker | 6 | 0.92 (0.52 to 1.43) | 0.73 (0.47 to 1.17) |

Only the first row is beyond the noise. Alerts pass through the slow brokers however the takeover goes. The 0.08 s is less than a kill takes to be noticed, so that victim's bins had probably left it already.
A further cluster began on 0.6.0, had its nodes replaced one at a time under load, had three more workers killed once its format had risen, and passed `verify`.

**In the simulator,** a job that keeps format 6 has the old waits.

| | Before | After |
|---|--:|--:|
| Scores after a kill, with every partition outside the lane cut off for 5 s | 4.9 s | 0.38 s |
| The same after a move's commit | 5.3 s | 0.02 to 0.09 s |
| One taker's scans before its sinks go on, with 4, 32 and 100 writers, in kB | 57, 229, 484 | 9, 15, 5 |
| All that it reads from the exchanges, likewise | 48, 214, 479 | 17, 86, 231 |

The last row is what the offsets in marks gain by themselves. The fence now fetches as a backlog does, which was not timed by itself.

## What is left

**The later scan still grows with the exchanges' traffic.** It reads what all writers have sent since the mark, which is one to five seconds' worth. No sink of the lane waits for it, and with a trusted standby nothing but marks and rejections does.
Finding one writer's last records needs an index that Kafka lacks. Its `DescribeProducers` gives a producer's last sequence and time in a partition. With counts and digests in the frontier reports, most partitions could then be skipped. That was not built.
It would also need the leader to keep each bin's last position, and this scan would have to stay for a takeover under a new leader. Following a chain of the writer's own batches was rejected by reasoning, since it takes a trip for each.
[Relayed records](relay.md) are stored twice, so they add to the scan.

Among 48 workers the scan ended 30 to 530 ms after that of the sinks. Three takers recorded up to six scans, because tenures begin a few in each turn and each group was scanned for itself. They now wait for each other. That was not timed.

A lane that has sinks stopped once 4 MiB waited for one exchange partition, and now goes on until its share of the heap is used up. Its marks and checkpoints wait for the exchanges. A successor whose withheld records outgrow their budget loads its bins again when it may send them.

## Checks

The simulator could not show any of this, since its brokers had no queue and its fence was one round trip. `Trios` add those, in seeds of their own, so that no other seed draws anything new.
The protocol's own timing still moved four seeds that pinned open bugs, and each of those is now a scene.

With sending early too, 1,100 seeds among slow trios passed, as did 1,200 ordinary ones, 150 more with losses, and 60 whole runs among slow trios.
Two runs of `chaos`, with 32 faults in all, kept every promise. Their four cores were starved, so that a worker took over 20 s to start, and some scores waited 30 to 42 s. In the shorter run, the phases' log shows the time going to loads and replays.
Its median wait was 1.9 s and its worst 30 s. The same faults cost 0.6.0 2.0 s and 12 s a few minutes later. One run each on such a machine cannot tell them apart, so that comparison has to be made again.

A third run on four shared cores, with twelve faults of workers only, had waits of up to 59 s. A killed worker needed about 25 s to start again, so one or two workers had all bins, and their code was not yet compiled.
Fences took under a second, and the sinks' scans up to 5 s. The replays that followed took 8 to 22 s.
The same seed then cost 0.6.0 up to 75 s (median 28), and this release 48 s (median 33), on a machine that was fuller still. So starved cores cost both releases about as much, as far as such runs can tell.
A killed worker that seemed to be evicted only after 9 s was not seen again. One fault did look like that, but `chaos` prints a fault before it waits for the moment to strike, and the leader had missed heartbeats for only 1.5 s.

Thirteen planted faults remove one rule each, and the first 120 seeds among slow trios find them all. One was at first missed in 250 seeds: counting a release's exchange records before they are delivered.
It needs the old owner to die with records still queued, so faults now also strike a writer that has just become an open sender.

Three more concern a drift or a late frontier that no seed draws, and `ComparedStandbysTest` and `OpenSendersTest` find those. Both missed them at first, one because the standby of its scene had drifted too.

The first version spun. A bin that waited for its replay to reach a witness reported progress each time that it was looked at.
