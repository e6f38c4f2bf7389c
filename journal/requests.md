# Requests and wake-ups

## The problem

On 400 machines, 64 brokers were 61% busy with bytes that need three cores. At a paced 200,000 events/s the engine used more CPU than
Flink. The aims were half of the requests, twice Flink's events per CPU-second (T4), and a p99 of 12 ms in L1. **All three are missed.** Every
cut that could be measured was paid for in latency, so the default still favours latency.

Runs are `experiments/latency/trial` on one 8-core VM, shared by three brokers, the load and the engine, in `replicated` mode. Cases are halved:
*T4* and *L1* have two workers and two lanes, at 100,000 and 50,000 events/s, and *S0* has four workers of 5,000 events/s in two lanes, and eight
lanes for each exchange. Every run's outputs were checked. Up to 8 s of CPU time were stolen in a run. Requests are those of all clients and replicas.
The wake-ups may be a little low: a thread that ended in the phase then took its whole count out of the sum.
The whole of S0 starved this VM in its one run, with a p99 of 85 ms.

## Counts first

`bench` now reads the brokers' counts, and each worker reports its own by kind (`core.log.Cost`). These are for a second, before any change:

| | Appends | Fetches | Replica fetches | Engine's wake-ups | Brokers' cores | Engine's cores |
|---|--:|--:|--:|--:|--:|--:|
| S0, 20,000 events/s | 4,310 | 6,010 | 6,870 | 10,400 | 3.9 | 1.55 |
| T4, 100,000 events/s | 3,580 | 3,460 | 6,190 | 5,870 | 3.6 | 1.42 |
| T4 on Flink, with a p99 of 11 s | 1,230 | 1,240 | 2,470 | 3,360 | 1.6 | 1.00 |

Five times the events took fewer requests. **Each partition's sender has one request in flight, and sends the next when that returns. So requests
grow until the brokers are slow,** and whatever one sender saves, the others take. In nearly every run below the brokers used 3.4 to 4.1 cores.

| Share of a writer's thread, in one profile each | S0 | T4 |
|---|--:|--:|
| Applying events | 19% | 52% |
| Waiting and waking | 15% | 6% |
| Reading and parsing answers | 19% | 10% |
| Sending fetches; appends | 11%; 10% | 5%; 9% |
| Timers and later stages | 6% | 9% |
| Frontier reports | 6% | 3% |

In T4 the events alone took half of what Flink's whole process did, at about 5 µs each against 1 to 2 in a backlog. We take that to be cold caches
and shared cores. So no saving on wake-ups could have met T4 here.

## Attempts

| Case | Change | Requests | Wake-ups | p50 | p99 | Alerts' p99 |
|---|---|--:|--:|--:|--:|--:|
| L1 | None | 12,000; 11,700 | 5,410; 5,540 | 5.6; 5.5 | 15.7; 16.9 | 35; 40 |
| L1 | A, and B | 10,200; 11,400 | 5,000; 5,520 | 7.7; 6.1 | 19.6; 18.0 | 36; 36 |
| L1 | A, B, C and D | 8,570; 9,020 | 4,240; 4,270 | 8.3; 7.4 | 24.3; 19.2 | 51; 48 |
| S0 | None | 13,000 | 8,850 | 8.5 | 23.9 | 48 |
| S0 | A and B | 15,400 | 10,100 | 6.1 | 21.1 | 45 |
| S0 | A, B and C | 13,800 | 8,410 | 6.9 | 23.7 | 50 |
| S0 | A, B, C and D | 10,500 | 6,820 | 8.5 | 35.3 | 68 |
| S0, later | None | 9,400; 13,300; 13,400 | 7,470; 9,190; 9,020 | 13.4; 7.7; 7.9 | 34.6; 31.9; 26.1 | 57; 68; 53 |
| S0, later | **A** | 12,300; 14,400; 14,200 | 8,630; 9,440; 9,100 | 8.8; 7.3; 7.0 | 25.9; 22.1; 24.4 | 52; 45; 49 |
| T4 | None; the second run was profiled | 13,200; 10,100 | 5,870; 4,720 | 5.3; 8.0 | 28.4; 41.0 | 49; 57 |
| T4 | D alone, at 5 ms | 9,540 | 4,790 | 9.1 | 19.8 | 41 |

T4's events per CPU-second were 71,000 and 61,000, and 65,000 with D. Flink's were 100,000.

- **A, kept.** Only appenders with something to do are walked. A resting reader rides with any fetch to its broker, and a fetch that is nearly due
  shares a wake-up. It saved no requests: what it frees goes into shorter round trips. p99 was lower in three pairs of three, which on this VM is weak evidence.
  Its parts were not timed apart.
- **B, lost** (`experiments/latency/fetch-by-round-trip.patch`). Input is fetched once for each round trip of an append, up to 8 ms. **We expected that to be free,**
  since output waits for the append in flight anyway. Our explanation is that the fetch then no longer overlaps that wait.
- **C, lost.** Frontiers are reported and appended every 10 ms, not 5. It saved a tenth of the requests in one pair, and took alerts to their limit of 50 ms.
- **D, a setting.** `kafka.tidewater.fetch.interval.us = 4000`. With C it saved a fifth to a quarter, for about 2 ms at the median and 2 to 11 at p99. It
  no longer slows the reading of ledgers, and so handoffs.

## Not built

These matter only with many brokers, and nothing here could have measured them. With three, every request and replica fetch already serves a third of all partitions.

- **A lane's input and sinks on the same replicas,** with late windows riding in the scores' requests. On three brokers it would also put half of
  four lanes' work on one.
- **Whole workers within a lane.** The first placement gives that whenever the lanes divide the workers: 100 lanes for 400, and not 128. To force it
  otherwise would load some workers a third more than others.
- **Fewer lanes for later stages.** `exchange-lanes` does that. A default of 4 would suit the fleet job, but not one that keys every event again.

## After ticks were cut

[Ticks were most of the appends to the input](fifty-workers.md#most-appends-to-the-input-were-ticks) across a network. On one machine cutting them saved nothing that shows. These are 9bce638
and 9aa4c56 in turn on an 8-core VM, so they differ by others' changes too. One run of the first failed at its start, on a port that was taken.

| Half of L1, no standbys | Requests | Wake-ups | p99 | Alerts' p99 | Vehicle windows' p99 |
|---|--:|--:|--:|--:|--:|
| Before | 8,830; 8,860 | 4,860; 4,770 | 26.5; 33.3 | 53; 67 | 128; 144 |
| After | 10,400; 8,560; 8,600 | 5,240; 4,610; 4,610 | 19.3; 26.5; 27.3 | 40; 50; 53 | 111; 155; 192 |

The new pacing of closings may cost these windows something. Half of T4 gave 47,400, 50,300 and 48,000 events for each CPU-second, and Flink 51,200, 51,600 and 49,900.
**Requests are still not halved.** On many machines the job now makes 1.2 times the floor's.
