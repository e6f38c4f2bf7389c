# Fifty workers, before four hundred

**Problem.** The one run on 400 machines had a p99 of 223 ms against a floor of 43. Its causes had been inferred, not traced. So
`experiments/many-machines` got a floor whose relays run on the workers' machines, and a record of each second: threads, stolen time,
disk writes, JVM pauses and the brokers' requests. We then went from 8 workers to 20 and 52, each of two cores, 5,000 events/s and 277 MB,
with one standby. The last runs are [below](#the-last-runs-in-full).

**Every row here is one run,** and the floor moved between 35 and 57 ms on the same machines as their hosts' load changed. So we went by
counts, and by which seconds were slow. Runs with 20 workers only counted their scores. Those after the second had totals combined
before the exchange, from a build that was not yet on main.

A round trip between two of these machines takes 2 to 3 ms, and a replicated append 6 to 10. That alone makes a median of 21 ms.

| Workers; brokers | New in it | Floor p99 | Steady p99 | Drain p99 |
|---|---|--:|--:|--:|
| 8; 3 | | 46, still cold | 75 | 54 |
| 20; 3 | | 48 | 106 | |
| 20; 3 | No ticks from writers | 57 | 158, with a broker losing a fifth of its time | |
| 20; 3 | Totals; brokers flush every 0.5 s | 37 | 87 | |
| 20; 3 | Small indexes, ZGC, no flushing; four pacings in turn | 35 | 47 | |
| 20; 3 | Fewer ticks from the leader, G1, flushing; four pacings in turn | 55 | 62 | |
| 52; 8 | ZGC, flushing; three pacings in turn | 40 | 63 | 82 |
| 52; 13, at 688e5ff | Shared fetches; moves wait 8 s for a checkpoint | 47, beside the store's uploads | 48 | 55 |
| 52; 13, at 9aa4c56 | They wait 25 s | 41 | 47 | 43 |
| The same again | | 37 | 40 | 45 |

The step from 8 brokers to 13 came together with two changes, and its share is unknown. With 8, five brokers led two lanes each.
The check of the run with 8 had passed on 12 lanes of 13 when we shut its machines down too early.

| 52 workers, 13 brokers | Alerts p99, ms | Vehicle and fleet windows | Longest wait, s: paused | Killed | Three killed, two of one lane |
|---|--:|--:|--:|--:|--:|
| 688e5ff | 124 | 387; 561 | 1.49 | 0.65 | 7.8 |
| 9aa4c56 | 143 | 344; 485 | 1.65 | 0.86 | 8.1 |
| 9aa4c56 | 166 | 373; 514 | 1.32 | 1.11 | 13.5 |

## Most appends to the input were ticks

The floor's input took 315 batches a second from the load, and the job's took 881. A writer ticked its lane 2 ms after a timer fell
due, unless an event had come. On one machine one always had. Here batches are 6 ms apart, and late events' windows close 50 times a second on
each writer. Every tick was then fetched by two replicas and four writers.

| Input batches a second | The floor's | The job's | Ticks, by difference |
|---|--:|--:|--:|
| Before, 2 lanes | 315 | 881 | 283 a lane |
| Writers wait while events flow (`Inflow`), 5 lanes, two runs | 552; 711 | 684; 922 | 26; 42 |
| The leader goes by a lane's foremost report, 13 lanes, two runs | 1,804; 1,960 | 2,110; 2,182 | 24; 17 |

A fixed longer delay would have held up timers in every quiet lane. The price of this one is up to 65 ms, once, when a flowing lane falls silent.

## A new segment stalled its partition

Besides the closings, two seconds of each run had a p99 of 140 to 200 ms, with every writer idle.

- **We guessed the brokers' collector.** Its pauses were 10 to 20 ms, in other seconds.
- The brokers wrote 400 MB in just those seconds: lanes of equal rates fill their segments together, and Kafka syncs a full one. **So we guessed the sync.**
  Flushing every half second spread the writes, and the two seconds were 157 and 187 ms as before.
- Each new segment also made two major page faults. Kafka maps two empty indexes of 10 MiB, and these machines read 8 MiB ahead, into
  pages that cost 18 µs each when first touched.

Topics now ask for indexes of 400 KiB, which hold a whole segment's entries. The same seconds were then 87 and 53 ms without flushing, though a later roll
reached 195. With flushing too they were 70 and 54. The trial keeps both. Flushing is not the brokers' default, since it was not tried where they share a disk.

## Pacing followed the noise

`BurstWindow` doubled on one short trip and halved on one long one, and trips here vary by more than either margin. Each run below changed the rule at every
closing, so all rules met the same machines. Figures are the p99 of scores in each ten seconds, leaving out those with a fault or a roll's stall.

| Rule | 20 workers | 20, on busier hosts | 52, before the drain | Their windows' p99 |
|---|---|---|---|---|
| As it was | 50, 49, 47, 56 | 64, 70, 63 | 68, 68 | 300 to 620 |
| Fixed at 8 KiB | 42, 43, 53, 43 | | | 900 to 1,160 |
| At 16 KiB | 47, 48 | | | 500 to 640 |
| At 32 KiB | 47, 44, 45 | 68, 56, 54, 53, 48 | 60, 63 | 310 to 490 |
| Grows only on its own trips, halves as before (two forms) | | 90, 63, 54; 63, 60, 72 | | 610 to 1,540 |
| **By the mean of recent trips, from 32 KiB** | | | 59 | 545 |

A fixed 32 KiB was as good as anything here, but suits neither one machine nor a thin link. The rule that we kept stays near it on this network, and still doubles where
trips are short. It had one clean closing in the comparison, so the evidence is mostly the later runs'. **No rule got windows to 250 ms.** A worker's closing is 0.7 MB,
and sending it faster than this showed in the scores.

## A drain replayed its lanes from minutes ago

In the first drain of 52 workers, the brokers' traffic tripled for 20 s. A bin with a standby is checkpointed every 300 s. Each of 53 steps, and each new standby, fetched its
whole lane from there, for a few dozen bins. A step now asks for a checkpoint first (`CheckpointWaits`), and a new standby waits for one (`LongReplay`).

| Longest wait for it | Workers' traffic at its peak, over steady | Worst second's p99 | The drain took, s |
|---|--:|--:|--:|
| None, with 8 brokers | | 181 | 17 |
| 8 s | 18 times | 106 | 23 |
| **25 s** | 6 times | 61; 112 | 26; 35 |

**Eight seconds made the peak worse:** the store had not taken the checkpoints by then, and everything began at once. Some still reach the 25 s, since the trial's first rare
checkpoint holds the whole prefill. Steps with a planned time, and those off a lagging or leaving worker, do not wait. The price is that bins lack a standby for longer:
until 35 s after a drain began, where it was 30, and over 30 s after the loss of 5%, where it was under 30.

## A standby fetched its lane again

Its cursor has a reader of its own. That now takes the records of the owner's fetches (`KafkaReader.overhear`). A worker receives 1.9 MB/s, of which the lane is 1.5.
The standby's share of the thread went from 33 to 42 ms a second, since it runs in smaller batches. Its gain in latency was not timed alone.

## Four hundred

With the ratios met in three runs of 52, we ran 400 once, at 727026f, with a broker for each of 100 lanes, and every output was right. **It missed: 119 ms against a floor of 50,** where the first
run had 223 against a floor of 43 whose relays were beside the load. The drain's ratio held, at 1.10. The workers' threads were 15% busy, and the wait was in their appends.

| Brokers | How many | Appends a second | Of those, to the fleets' exchange | Batches of scores, for one lane each |
|---|--:|--:|--:|--:|
| Leading a lane of that exchange | 12 | 2,250 | 1,454 | 210 |
| Losing over 5% of their time to the host | 11 | 487 | 0 | 318 |
| Leading no exchange, and not so robbed | 75 | 620 | 0 | 387 |

Fewer batches mean longer round trips. Kafka had given both exchanges' lanes mostly the same leaders. Of the 34 load machines, nine saw a p99 of 54 ms or less, and twelve 128 or more.

**Fifty workers had hidden this, since their exchanges have one lane.** A writer gathers late windows for each partition apart. With one lane that made 21 appends a second
for each writer; with twelve it made 44, nearly one for each window, and 17,500 in all. Each writer also shares one `BurstWindow` between its sink and those slow brokers, which
by our reading is why windows took 1.8 s. The leader's machine took in 20,000 packets a second, and the tunnel there was nearly a full core.

It was not run a second time. What we would try next, first with 52 workers and twelve exchange lanes, which should show the same trickle:

- Gather a writer's trickle to an exchange for longer as its lanes and writers become more. Fleet windows close only each second.
- Keep exchanges' replicas off the brokers that hold input and scores.
- A window for each broker.

The simulated leader takes 0.32 cores with 400 workers and their standbys, and 0.39 in a drain (`sim/scale 400`). Without standbys it had taken 0.08.

## The last runs in full

Two runs had 52 workers at 9aa4c56, and one had 400 at 727026f. Latencies are in ms.

| | 52 workers | 400 | Target |
|---|--:|--:|--:|
| Events/s; vehicles | 260,000; 520,000 | 2M; 4M | |
| State | 14 GB | 111 GB | |
| Lanes, each with a broker; machines of the store | 13; 4 | 100; 31 | |
| Floor p99 | 41; 37 | 50 | |
| Scores p50 | 22; 20 | 29 | |
| **Scores p99, steady** | 47; 40 | **119** | 50, or 1.3x the floor |
| **Draining a tenth of the workers** | 43; 45 | 131 | 1.25x steady |
| The moved keys' p99 | 44; 49 | 125 | 2x steady |
| The drain's worst second; its max | **61; 112**; **152; 145** | **301**; **514** | 50; 100 |
| The drain took, s | 26; **35** | **58** | 30 |
| Alerts p99, steady | **143; 166** | **549** | 3x the floor |
| Vehicle windows p99, steady | **344; 373** | **1,780** | 250 |
| Fleet windows | **485; 514** | **1,900** | 250 |
| Longest wait for a score, s: a worker paused in a move | **1.6**; 1.3 | **3.7** | 1.5 |
| One killed | 0.9; **1.1** | **2.9** | 1 |
| 5% killed, some with their standbys | 8.1; **13.5** | 6.7 | 10 |
| Requests to Kafka a second, in thousands | 37; 41 | 235 | |
| The floor's | 30; 33 | 201 | |
| Brokers busy; workers | 50%; 32% | 48%; 27% | |
| The leader's cores, steady | 0.7; 0.8 | 1.4 | |
| Healthy workers evicted | 0 | 0 | |
| Inputs checked against the reference | 65M each | 540M | |

Misses are in bold. At 400, the twelve brokers that lead an exchange's lanes take four times the appends of the others, and the lanes that share them are slow.
A quarter of the load machines saw a p99 of 52 ms or less, and the worst 236. [Four hundred](#four-hundred) has the trace.
New jobs give exchanges [brokers of their own](../docs/kafka.md#replicas), which these runs lacked.

**Method.** The mode is `replicated`, with one standby and one thread for each worker. The machines are shared AMD EPYC VMs with 4 GiB for each core: two cores for a
worker, four for a broker, and two for each machine of the store (Garage, one copy) and of the load. The load uses Tidewater's producer and Kafka's consumer.
Traffic goes through tunnels that use the same cores, and a round trip takes 2 to 3 ms, so a real network would do better.
With 400, hosts took over 5% of the time of 14 brokers and 10 workers in the steady phase, though of none in a test just before.

The floor comes first, for 15 s after a warm-up, with a relay on each worker's machine. After 30 s of warm-up the steady phase is 30 s, and the drain's 60 s, or 80 with 400.
The faults come during and after a second move, which gives the drained workers their share back. Each load machine times the scores of the lanes that it feeds, on its own clock.
Alerts and windows involve two clocks, which were not compared in these runs. On other such machines they were within 10 ms.

## Left

- Scores are 55% of the appends, at one for each writer and round trip. A drain adds 40% to those, since it spreads bins over writers in other lanes.
- Late windows and frontiers are still a quarter. Gathering them for longer was not tried.
- Alerts wait for the slowest of all writers and then make two more trips, so they stay at about three times the floor.

## The set-up for 400 workers

`experiments/many-machines` has scripts that start, load and check such a cluster. With 400 workers, the job
was running 35 s after the first command. For 400, they add this to the file above:

```ini
lanes = 100
bins = 130800
threads = 1
coordinator-memory = 4g
expected-workers = 400
# Otherwise a full segment is written to the disk at once.
broker.log.flush.interval.ms = 500
broker.log.flush.scheduler.interval.ms = 500
# Each machine names a gateway of the store, in turn.
store-route = s3://tidewater/fleet?endpoint=http://store-17:5334
```

```sh
# On 34 machines, and then on 100.
bin/tidewater load --config fleet.conf --shard 3/34 --rate 2000000 --vehicles 4000000 --state 100g --log run.hlog
bin/tidewater verify --config fleet.conf --shard 77/100 --run last
```

Use four workers and a broker for each lane. Brokers of under eight cores pause for 10 to 20 ms unless `java-options` gives them ZGC, as the scripts do.

Give the store room to spare. A takeover waits for its reads, and they are slow in a store that
checkpoints keep busy. Give each worker a core to itself, at least. Standbys take the store out of a single worker's
takeover. They are on by default, so give each worker disk for five to six times its own state, and twice the memory and CPU that it alone needs.

Garage answers a small read 40 ms late, unless the reader's machine acknowledges at once. On Linux, add `quickack 1` to the
route to each of its machines, on theirs too.
