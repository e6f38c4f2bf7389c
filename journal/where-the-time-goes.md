# Where the time goes at full size

This is the table for release 0.6.0, from which the work on 0.7.0 was chosen.

**The machines mostly wait, and they wait for the slowest among them.** Writers' threads were idle for 80% of the time. A typical score took no longer than the bare log's.
But a typical alert took over a second, and a takeover that costs one second on a quiet machine cost up to ten.

## Method

This is one run of 0.6.0 (d8dcfb2d) with `experiments/many-machines`: 2M events/s, 4M vehicles, 36 GB of state, 100 lanes and 130,800 bins, with one standby, `replicated` and `partitioning=java`.
There were 400 workers of two cores, 60 brokers, 12 machines of the store and 25 of the load with four each, and two coordinators with eight. Latencies are in ms.

The machines were shared VMs, whose traffic goes through tunnels. **Their hosts were busy:** 22 brokers, 78 workers and four of the load's machines lost over a fifth of their time.
The floor's p99 was 436, where an earlier run had 50. So this run shows how the system meets slow machines, and not what it does on good ones.

`verify` passed on 78 lanes, and did not finish on the other 22. Three loads began up to 22 s late, and the script stopped the workers while one of them was still sending, so its last 352,000 events got no score. The other 459.5 million did.

## Against the limit

A score crosses the network eight times, in two replicated appends. A round trip under load took 4.0 ms, and 19 at p99. So the limit is 16 ms for a typical score, and about 31 with one slow trip. The job's own work adds a microsecond.
An alert needs one more round trip, but also the slowest of 100 lanes. A worker's windows are 0.7 MB, which its link can send in under 10 ms.

| Typical; slowest 1% | The limit | The floor | Steady | While a tenth is drained |
|---|--:|--:|--:|--:|
| Scores | 16; 31 | 76; 436 | 71; **4,260** | 67; 469 |
| Alerts | 20; not counted | | **1,172; 3,981** | 430; 5,374 |
| Vehicles' windows | about 30; not counted | | **1,557; 4,784** | 1,475; 4,882 |

A tracer followed one event in a hundred through 25 lanes. These are means, in the drain.

| A score's wait | Until its input is appended | Until that can be read | Until the score is appended | Until it is read |
|---|--:|--:|--:|--:|
| Typical | 15 | 21 | **10** | 21 |
| Slowest 1% | 102 | 135 | **66** | 123 |

Only the third part is the worker's, and it includes a beat of 10 ms. On healthy brokers an append waited 7 to 20 ms for its replicas, which is two to five round trips, and under 1 ms for all else.

## Each phase

| | Half of the machines | 90% | The last | The limit |
|---|--:|--:|--:|--:|
| Steady p99 of each load machine's scores, ms | 324 | 4,653 | 5,341 | 31 |
| A drained worker's last handoff, s | 27 | 35 | 38 | About 2, to copy 2 GB from twelve machines |
| Its last bins' return, s | 20 | 28 | 30 | About 4, for 4.3 GB |

| The longest wait of a fault's keys, s | Here | On one machine, by the manual |
|---|--:|--:|
| A worker is paused for 10 s, during a move | **9.8**, though it was evicted after 1.0 | 1.2 |
| A worker is killed | **4.2** | 0.8 |
| A worker runs for a tenth of the time | 1.7 | |
| 5% are killed, some with their standbys | 4.3 | |

## What the machines did

| Percent of their processors' time, steady; in the drain | Computing | Network and kernel threads | Waiting for a disk | Stolen by the host | Idle |
|---|--:|--:|--:|--:|--:|
| Workers | 17; 19 | 7; 7 | 0; 0 | 11; 10 | 65; 63 |
| Brokers | 20; 23 | 20; 20 | 0.5; 0.5 | 16; 14 | 44; 42 |
| The leader | 22; 27 | 27; 28 | 0; 0 | 1; 1 | 49; 43 |
| The store | 3; 30 | 3; 21 | 0; 0.2 | 4; 13 | 91; 36 |

By its own account, a writer's steady second had 802 ms of waiting for Kafka or for nothing, 70 of upkeep, 52 of standbys, 37 of events, 36 of Kafka's client and 11 of timers.
Its thread took 48 µs of processor time for each event, against about 2 in a backlog. So at the fleet's density the cost is in waking up, and not in the events.

Brokers served 122,000 requests a second. **Of 51,000 appends, 15,000 went to the fleets' exchange,** for the trickle of late windows, and 4,600 to that of the alerts. The busiest broker led such lanes, took 4,500 appends a second and needed 44 ms for each.

## Why the last ones were last

- **A slow trio.** Brokers 15, 16 and 17 hold the same seven lanes, and each lost 39% to 48% of its time. Their appends took 210 to 470 ms, and the five load machines that feed those lanes saw scores 3 to 5 s late for half a minute. Moving leaders within the trio could not help.
  They had consecutive numbers, and so probably shared a host. Give a trio machines that are far apart.
- **Waiting for others.** Every alert waits for every lane and every writer, so that trio and each takeover held all of them.
- **Takeovers wait for brokers that do not hold their lane.** [The trace](#what-the-takeovers-waited-for) is below.
- **The remedy is a fault too.** In 230 s the leader made 21 demotions, and one was of the worker that the script had slowed. In the other 20 a worker was 21 to 81 ms behind. It then evicted four of those for not releasing their bins in time, and one such eviction held all alerts for 8 s.

## What the takeovers waited for

Times are seconds of the run. No log recorded `Fenced`, so its time comes from `status` and the takers' network counters.

| | A paused worker | A demoted worker | A killed worker |
|---|---|---|---|
| Its keys stop at second | 121.0 | 132.25 | 145.0 |
| Until the eviction | 1.05 s | 0.45 s | 0.5 s |
| Until `Fenced`, to within 0.5 s | 5.5 s | 4.7 s | 1.4 s |
| Until the takers' first output | 2.3 to 3.2 s | 2.0 to 3.0 s | 1.9 to 2.2 s |
| Each taker received meanwhile | 230 to 260 MB | 290 MB | 310 MB |
| A closing of windows on the slowest exchange trio ran | 122 to 128 | 132 to 138 | 142 to 149 |

Every ten seconds a closing put 373 MB on the 15 brokers that also hold the exchanges. Healthy trios took their share in 2 s, and the two with a slow member in 4 to 6 s.
The fence waited for all 24 exchange partitions behind that traffic. The takers then read the exchanges' ends, with their machines 80% busy. That those bytes were the scan of the exchanges is inferred from the code.

## What follows from it

The machines were not busy, so less work for each would not have helped. They waited, so the first changes are to how they coordinate.

1. A takeover or a handoff should wait only for its own lane.
2. A late worker should lose load, and be evicted only if that is quicker than waiting for it.
3. An alert should need fewer trips through the log, and a standby should stand in for a late owner.
4. Only then is the floor itself worth shortening, since Kafka's trips are 85% of a typical score.

## A tenth of the size

These had 48 workers and six brokers of eight cores, once each. The first was checked, and the second only counted its scores.

| Typical; p99 | The floor | Scores | The worker's part of a typical score | Alerts | Vehicles' windows |
|---|--:|--:|--:|--:|--:|
| `replicated` and `partitioning=java` | 55; 138 | 51; 179 | 3 | 175; 334 | 631; 2,310 |
| The defaults, with idle processors polling | 56; 131 | 162; 249 | **95** | 231; 338 | 717; 3,228 |

With the defaults, a replica's fetch took about 9 ms, and an append waited 18 ms for its replicas. Brokers of under 16 cores have one fetcher for each leader, which syncs its partitions in turn.

## Measuring on such machines

- **The script's test of stolen time misses it.** With all processors busy, most machines lost under 2%. Threads that slept for a millisecond at a time lost up to 20% on the same machines, and woke up to 4.7 ms late at p99.
  The time is stolen when an idle processor wakes, so qualify machines by that.
- Holding `/dev/cpu_dma_latency` at 0, as the usual latency profiles do, keeps idle processors polling. Two floors with it had a p99 of 75 and 81, against 138 without it, and a third had 131. Polling keeps the machines' cores busy, so do it only while you measure, and say so beside the figures.
- Stop the workers only when every load has ended. `verify` needs the last windows.
