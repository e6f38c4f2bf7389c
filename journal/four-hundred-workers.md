# 400 workers on their own machines

## The question

At [a tenth of the size](a-tenth-of-the-size.md), a takeover waited only for its own lane, and alerts took 1.5 times as long as scores. Since then, standbys hedge for a late owner, and each lane keeps few readers.
But every alert and window still depends on all first-stage workers, and the leader hears from all of them. With 400 workers, some are always slow, which one machine cannot show.

Does the fleet job now come near the bare log at 2M events/s, through a drain of a tenth and the faults of S1? And if not, what does it wait for? [0.6.0 waited seconds](where-the-time-goes.md) for its slowest machines.

## Method

This is one run of 0849ce51 with `experiments/many-machines`: 2M events/s, 4M vehicles, 36 GB of state at the start, 100 lanes and 130,800 bins, with one standby, `replicated` and `partitioning=java`. Latencies are in ms.
There were 400 workers of two cores, 60 brokers and 20 machines of the load with four, and coordinators with eight and four. The store was a stand-in for S3 on the workers' machines, with one copy and no syncing.
The autopilot was off, and there was no rush hour. All 480,036,758 scores came, and `verify` passed on all 100 lanes.

The machines were shared VMs whose traffic goes through tunnels, and none was turned away. **Their hosts were as busy as in the run of 0.6.0:** a tenth of the workers lost over 29% of their time, and a tenth of the brokers over 34%.
The floor's p99 was 447, and had been 436. So this again shows slow machines, and not good ones. The floor is timed for 15 s before the job's load, while its relays and the brokers are still compiling, which may be why the job beats it.
The load sent 0.8 ms late, and 11 at p99. Clocks agreed within 4 ms, give or take 5.

## Against the limit

A score needs four round trips, of which one is slow for the slowest 1%. A trip under load took 3.1 ms, and 30 at p99. So the limit is 12 and 40 ms for scores, and 16 and 43 for alerts and windows.

| Typical; slowest 1% | Scores | Alerts | Vehicles' windows | The longest score |
|---|--:|--:|--:|--:|
| The floor | 54; 447 | | | 1,112 |
| Steady, 0.6.0 on other machines | 71; 4,260 | 1,172; 3,981 | 1,557; 4,784 | |
| Steady | 48; 326 | 224; 968 | 262; 1,526 | 1,824 |
| A tenth is drained | 46; **2,267** | 272; **4,625** | 233; 3,720 | 6,606 |
| It gets its share back | 46; 267 | 202; 894 | 237; 1,467 | 1,090 |
| A worker is paused for 10 s | 43; 242 | 198; 1,156 | 211; 968 | 1,652 |
| One is killed | 50; 237 | 187; 1,134 | 233; 1,112 | 484 |
| One runs for a tenth of the time | 52; 247 | 187; 1,090 | 283; 1,180 | 968 |
| A broker does | 49; 267 | 191; 949 | 252; 1,526 | 1,556 |
| 5% are killed | 52; 247 | 252; **7,895** | 257; 1,027 | 8,214 |

The paused worker's keys waited 1.6 s, where 0.6.0 needed 9.8. The killed worker was slow, and had already lost its bins to their standbys, so that phase says little about a takeover.

| A steady score's wait | Until its input is appended | Until that is read | Until the score is appended | Until that is read |
|---|--:|--:|--:|--:|
| Typical | 11 | 14 | 6.3 | 13 |
| Slowest 1% | 84 | 110 | 55 | 91 |

| | Half of the machines | 90% | The last | The limit |
|---|--:|--:|--:|--:|
| Steady p99 of each load machine's scores, ms | 247 | 405 | 930 | 40 |
| The same in the drain | 307 | 4,446 | 4,625 | 39 |
| A drained worker's last handoff, s. It was 38 in 0.6.0 | 5.8 | 10 | 15 | Under 0.1, for 729 MB |
| Its last bins' return, s. Six steps had not ended after 30 | 9.1 | 11 | 30 | 0.2, for 5.3 GB |
| A takeover's scan of the exchanges after the loss of 5%, s from the eviction | 1.6 | 5.7 | 7.4 | Some round trips |

| Percent of their processors' time, steady; in the drain | Computing | Sending, and the kernel | Waiting for a disk | Stolen | Idle |
|---|--:|--:|--:|--:|--:|
| Workers | 16; 16 | 8; 9 | 0; 0 | 8; 8 | 68; 68 |
| Brokers | 14; 14 | 26; 25 | 0.5; 0.5 | 13; 14 | 46; 47 |
| Coordinators | 19; 21 | 24; 23 | 0; 0 | 8; 6 | 50; 50 |

By its own account, a writer's steady second had 817 ms of waiting for Kafka or for input, 74 of upkeep, 50 of standbys, 35 of events and 25 of Kafka's client.
Brokers served 132,000 requests a second, where the aim is 80,000, and an append waited 14 ms for its replicas. A worker's machine fetched 1.5 MB/s throughout, as a median, so lanes' readers now stay few.

## Why the last ones were last

- **One broker led a whole trio, and then turned slow.** That is the drain's p99, and the drain had no part in it. Two brokers of a trio had been slow, so the third led all six of its lanes, at 1,900 appends a second.
  Then its host took 60% of its time, and those lanes fell behind by 0.7 s in each second. It was named after 2 s. But neither of the others [might succeed it](small-cures.md#no-leader-goes-to-a-broker-that-was-slow-a-moment-ago) for another 4.5 s, although one was idle and lost 1% of its time.
  Just the six load machines that traced those lanes saw the spell.
- **Closings set the alerts' p99.** In eight seconds of ten it was mostly 250 to 500 ms, and in the two after a closing 1,000 to 1,800.
- **Both copies of some bins were lost.** Their takers had scanned the sinks after 1.0 s, and were done with the exchanges and the replay after up to 7.4. All alerts waited for that. We have not split those six seconds.
- **Slower machines.** Nearly every other last one had a broker or a worker that lost a quarter of its time or more. Between 21 and 29 workers were demoted in each phase.
  Five living workers were evicted: four because a release seemed slower than a takeover, and one for a second without a heartbeat. S1 allows none.

## What followed

**A slow broker now gives back what it took over,** even to a broker that was slow a moment ago. That would have left it a third of its load at once. A partition that is at home has nowhere to go back to, so leaders cannot circle.
Letting any recovering broker succeed was the other option, and is what made 0.6.0 circle. Only `LeaderPlanTest` has shown the new rule so far, and it has not been timed.

**Standbys now [hedge](hedging.md) while windows close,** which that build could not. Whether it shortens the alerts' wait at this size is not known, and that entry has three suspects for it.

**A takeover is now assumed to take at least ten times the median p99,** and no slow worker is evicted while a quarter of the others wait for Kafka. That has run only in the simulator.
