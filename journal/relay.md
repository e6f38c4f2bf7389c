# A shorter way for alerts

**The problem.** A score needs two trips through Kafka, and an alert needed four: its event, its exchange record, the frontier and the alert itself.
[Among 48 workers](a-tenth-of-the-size.md), a typical alert took 99 ms and a score 42. Among 400, the exchanges took 20,000 appends a second, with about one record each.

`experiments/relay/AlertsWay.java` splits the wait by the brokers' stamps. On one machine, an alert's record was appended 4 to 5 ms after its event, the frontier 14 to 17 ms after it, and the alert 19 to 23 ms.
The middle part was the longest. It is the record's replication, and the wait for every lane to pass that time and report it.

## The relay

A writer's few records now ride with its frontier report, and the leader appends them in the same batch as the frontier. [The architecture](../docs/internals/exchanges.md#relayed-records) has the rules.

The first design had the leader confirm each record, so that the writer need never append it. But a deposed leader's append is acknowledged like any other, though the lane ignores it. So its confirmation would be false,
unless it first proved that it still led. We let the writer append its own copies too, up to a second later. Marks, checkpoints and releases then wait for what they always did, and a leader may lose whatever it is given.
The price is that small records are stored twice, and that each writer still sends each of those brokers about one request a second.

| Choice | Rejected | Why |
|---|---|---|
| The leader holds records until the next frontier | Appending them at once | By reasoning: the frontier would queue behind their batch. |
| It answers a report that follows a lost one | Waiting for the writer's next append | We tried that. A gap, probably from two reports that overtook each other, held the later stage for 343 ms, and seven scenes of hot and slow workers failed. |
| A writer appends at once while it hands bins over | Relaying nothing then | By reasoning: alerts would be slower in every move. |

## What it gains

**On one machine.** The case was `bench T4 --rate 50000 --vehicles 100000 --state 100m --worker-memory 1g --seconds 20 --extra-warm-up 8`. Three clusters ran side by side, on ten cores each of a machine that did nothing else.
They nearly filled those. The first three rows ran at the same time, and so did the last three, in turn and on other cores each time. All 18 runs passed `verify`. Each figure is one run, in ms.

| | Alerts, p50 | p99 | Fleets' windows, p99 | Scores, p50 | p99 | Batches a second in the exchanges |
|---|---|---|---|---|---|---|
| No relay | 26.9, 28.3, 23.8 | 77, 80, 61 | 135, 151, 91 | 11.7, 13.0, 10.0 | 42, 45, 30 | 458, 432, 484 |
| **The relay** | **23.9, 24.2, 20.5** | **67, 73, 50** | **63, 70, 45** | 12.0, 12.2, 9.8 | 45, 44, 28 | **276, 271, 291** |
| And receivers fetch without their rest of 4 ms | 22.4, 24.1, 19.7 | 67, 72, 49 | 68, 55, 39 | 11.5, 12.4, 9.5 | 41, 46, 29 | 282, 273, 295 |
| And reports every 2 ms, not 5 | 24.7, 25.5, 21.4 | 68, 96, 58 | 93, 68, 40 | 13.6, 14.6, 11.8 | 44, 57, 33 | 302, 296, 337 |
| That, and a frontier whenever none is in flight | 23.9, 25.0, 22.0 | 60, 84, 63 | 60, 83, 56 | 13.2, 14.5, 12.0 | 38, 54, 36 | 304, 298, 322 |
| Or direct frontiers instead | 26.4, 28.8, 21.9 | 61, 113, 56 | 51, 94, 41 | 14.8, 17.0, 11.9 | 40, 60, 34 | 298, 281, 329 |

Only the relay is kept. It was timed before the leader answered lost reports. The fleets' windows gain most, probably because late windows' records used to gather for several trips, and held their frontier meanwhile.
Fetching without a rest gains under a millisecond, and was not timed for a busy exchange, which the rest is for. The last three rows cost the scores time, since the cores were full.

**With slow trips.** `experiments/relay/SlowNetwork.java` simulates 48 workers, with 3 to 16 ms for each way to or from a broker. These are from one seed, with 1,136 alerts, and from each event's append to its alert's. A score took 32 ms, and 56 at p99.

| | No relay | The relay | With a frontier whenever none is in flight | With direct frontiers |
|---|---|---|---|---|
| Alerts, p50; p99 | 103; 134 | **91; 118** | 93; 123 | 84; 118 |

**On 48 machines,** one run at 77db9344 had alerts of 71 ms, and 142 at p99, where one at 8a891422 had 99 and 283. The exchanges took a fifth of the appends.
Scores also went from 42 and 123 to 35 and 94, and much else had changed, so the relay does not get all the credit.

**The targets are still missed.** A typical alert takes twice as long as a score, and its p99 is 1.5 to 1.8 times the scores'. W1 and P1 have not been run with the relay.
What is left is one trip, and the wait for the slowest lane, which the job's order demands. W1's p99 is set by its kill, which only hedging would shorten.

## Direct frontiers

The leader could tell receivers a frontier with the offset that it holds from, and log it later. On 0.6.0 that alone took a typical alert from 27 to 19 ms. Beside the relay it gained nothing on one machine, and 7 ms of 91 with slow trips.
An alert's own record still needs the leader's append, so only the wait for the slowest lane overlaps with that.

It is not kept, since making it safe takes much more than a term in each message:

- A new owner may reject an input only if no frontier has passed it, and it can see only those in the log. A leader that dies takes what it has told with it. A lease does not help, since a paused receiver acts on an old word at any time.
  So after each election, rejections would have to wait until every receiver has said that it is not ahead of its lane.
- A version begins at the lane's time where its record lands, and a receiver that is ahead has passed that. Upgrades would need the same wait.
- A cursor that is ahead may not be stored, merged or released. So it would have to stop listening for each checkpoint, and throughout a move.

`experiments/relay/direct-frontiers.patch` applies to 2c9fa7d5. It has none of those rules, and ignores records that went straight to the log, so it shows only the most that could be gained. Its environment variables choose the rows above.

## Checks

With the relay, 260 ordinary seeds passed, as did 189 of 190 among slow trios, 100 with losses and 30 whole runs. Most of those ran before the leader answered lost reports.
The one failure was a loss that had nothing to do with the relay. A handoff in an exchange that had had no frontier agreed on the time 0, which the owner took for no agreement. It then reported frontiers past its tenure's end. `FirstHandoffTest` has the scene.

`sim/mutate 40 4 Relay: 500000000` plants nine faults, and those seeds find six. They miss the three in which an evicted writer's record is relayed, a deposed leader's counts, or a new term trusts an old one's.
The scenes of `RelayTest` find the first two, and one more in which a record from before a rollback counts. `RelayedRecordsTest` finds the third. A run of `chaos` with twelve faults of leaders, links and workers kept every promise.

The first rolling upgrade from 0.6.0 under the outside check failed, though not in its output. The last old worker was cut off and evicted, the format rose three seconds later, and that worker stopped when it came back.
An evicted old worker now holds the format for a minute, unless it is replaced. The same run, `testing/outside-check/relay/run.py` with `71 --sick --partitioning java --rounds 12 --old`, then kept every promise.
