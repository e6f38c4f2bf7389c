# A tenth of the size

## The question

[The run of 0.6.0](where-the-time-goes.md) showed takeovers that waited for other lanes' brokers, and healthy workers that were demoted and evicted.
The lane's own takeover and the controller are to end both, but they have run only on one machine, where a trip takes no time and all nodes are slow together.
Do they hold with 48 workers on machines of their own, beside 0.6.0 on the same machines, and what is the longest wait now?

**The lane's takeover and the controller hold.** No unharmed worker was evicted, and a pause, a kill and a slow worker cost their keys 1.5, 0.8 and 0.4 s.
The machines still mostly wait, and now nearly always for Kafka. The longest waits came from one slow broker, and from the loss of an owner together with its standby.

## Method

These are one run each of 8a891422 and then 0.6.0, on the same machines, with `experiments/many-machines`: 240,000 events/s, 480,000 vehicles, 4.3 GB of state, 12 lanes and 15,696 bins, with one standby, `replicated` and `partitioning=java`.
There were 48 workers of two cores, six brokers of eight, and two coordinators, three machines of the store and six of the load with two each. In both runs all 93.6 million scores came, and `verify` passed on all lanes.

The machines were shared VMs, whose traffic goes through tunnels. When they were chosen, half of the workers woke within 0.5 ms at p99, and the worst in 2.9. **They then grew much slower, and unevenly.**
In the steady phase the worst broker lost 22% of its time to its host under the new build, and 47% under 0.6.0. In the return it was 45% under the new one. So a difference of two or three times in the scores says nothing of the builds.

A score's limit is two replicated appends, or four round trips, of which one is slow for the slowest 1%. A round trip took 2 to 3 ms. Alerts need one more. The floor is a bare relay in place of each worker. Latencies are in ms.
The load sent 2 to 6 ms late at p99, which they include, and the clocks that timed alerts and windows were within 2 ms of each other, give or take 3.

## Against the limit

| Typical; slowest 1% | Scores' limit | Scores | 0.6.0 | Alerts | 0.6.0 | Vehicles' windows | 0.6.0 | The longest score | 0.6.0 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The floor | 8.5; 17 | 34; 88 | 36; 116 | | | | | 206 | 215 |
| Steady | 8.9; 27 | 42; 123 | 105; 438 | 99; 283 | 228; 1,227 | 367; 733 | 578; 5,209 | 283 | 1,410 |
| A tenth is drained | 7.9; 18 | 50; 173 | 64; 346 | 81; 169 | 215; 503 | 319; 842 | 438; 2,054 | 326 | 638 |
| It gets its share back | 13; 44 | 74; 289 | 41; 173 | 202; 430 | 123; 602 | 413; 1,410 | 397; 1,588 | 513 | 664 |
| A worker is paused for 10 s | 7.4; 13 | 29; 71 | 33; 88 | 85; 1,355 | 153; 2,605 | 198; 474 | 826; 2,503 | 1,496 | 2,710 |
| One is killed | 8.4; 19 | 33; 81 | 52; 228 | 142; 638 | 180; 894 | 176; 474 | 859; 2,819 | 794 | 894 |
| One runs for a tenth of the time | 10; 42 | 42; 153 | 33; 90 | 128; 494 | 85; 842 | 237; 545 | 219; 778 | 413 | 1,112 |
| A broker does | 10; 43 | 691; 4,358 | 894; 4,812 | 664; 4,189 | 1,180; 4,358 | 2,313; 10,213 | 524; 1,753 | 5,313 | 5,638 |
| The rush hour moves | 8.7; 23 | 48; 211 | 43; 119 | 95; 242 | 94; 421 | 283; 1,203 | 147; 778 | 556 | 778 |
| Two neighbours are killed | 11; 34 | 83; 1,410 | 45; 128 | 187; 4,908 | 112; 5,313 | 474; 2,054 | 176; 2,054 | 5,209 | 5,638 |

**The target of 1.2 times the floor is missed:** it is 1.4 times when steady, and 2.0 in the drain. The floor itself is four times the limit.

| A score's wait in the drain, as means | Until its input is appended | Until that is read | Until the score is appended | Until it is read |
|---|--:|--:|--:|--:|
| Typical | 12 | 15 | **6** | 15 |
| Slowest 1% | 58 | 55 | **23** | 49 |

Only the third part is the worker's. An append waited 10 ms for its replicas, and 0.4 for all else.

## Each phase

| | Half of the machines | 90% | The last | The limit | 0.6.0's last |
|---|--:|--:|--:|--:|--:|
| Steady p99 of each load machine's scores, ms | 101 | 142 | 142 | 27 | |
| A drained worker's last handoff, s | 17 | 19 | 19 | 0.6, to copy 283 MB | 55 |
| Its last bins' return, s | 7.3 | 18 | 18 | 1.2, for 581 MB | 20 |

## What the machines did

| Percent of their processors' time, steady; in the drain | Computing | Sending, and the rest of the kernel | Waiting for a disk | Stolen by the host | Idle |
|---|--:|--:|--:|--:|--:|
| Workers | 15; 18 | 8; 10 | 0; 0 | 7; 7 | 70; 65 |
| Brokers | 7; 7 | 15; 15 | 0.3; 0.3 | 10; 6 | 67; 72 |
| Coordinators | 15; 19 | 18; 20 | 0; 0 | 1; 1 | 67; 60 |
| The store | 4; 21 | 8; 38 | 0; 0.1 | 10; 17 | 78; 23 |

By its own account, a writer's steady second had 839 ms of waiting for Kafka or for input, 74 of upkeep, 36 of standbys, 32 of events and 19 of Kafka's client. Its thread took 46 µs of processor time for each event.
Brokers served 19,000 requests a second.

## Why the last ones were last

- **A slow follower.** The slowed broker lost its leaderships after 2.7 s, and every append of its trio then still waited for its copy. That was the largest gap, and [the brokers now go on without it](slow-followers.md).
- **Leaders moved for no reason.** After each move of leaders, the next broker of that trio was called slow, and once the load had ended this went round for good. A follower says nothing of a partition that has had no record under its new leader,
  and an old answer of the leader stood in for it as if it were new. Spells of 0.5, 0.8 and 2.2 s, at seconds 294, 368 and 378, began with such moves. It is mended, and `SlowBrokersTest` has the case.
- **Both copies of a bin were lost.** The takers had fenced and scanned after 0.6 s, and then replayed for up to 4.3 s. All alerts waited for that.
- **The drain waited for the store,** whose machines were 77% busy or stolen. It took thirty times its limit.
- **Slower machines.** The load machine with the worst steady scores fed a worker that lost 39% of its time. That worker and two others were demoted.

## A second run

Since that run, the brokers go on without a slow follower, small exchange records ride with the frontier reports, a drain goes to standbys that have time, and covered bins are checkpointed every minute.
One machine showed each apart, but it has no hosts that turn slow by themselves. Do the waits above end, and do the in-sync sets stay calm among such hosts?

This is one run of 77db9344, with the same method on other machines of the same kind. All 93.6 million scores came, and `verify` passed on all lanes. The worst broker lost 5% to 20% of its time, and the worst worker about 40%.

| Typical; slowest 1% | Scores' limit | Scores | Alerts | Vehicles' windows | The longest score |
|---|--:|--:|--:|--:|--:|
| The floor | 9.2; 17 | 29; 62 | | | 267 |
| Steady | 7.4; 15 | 35; 94 | 71; 142 | 313; 930 | 198 |
| A tenth is drained | 8.2; 20 | 37; 145 | 81; 206 | 272; 1,112 | 319 |
| It gets its share back | 11; 25 | 55; 224 | 101; 332 | 374; 1,227 | 678 |
| A worker is paused for 10 s | 11; 29 | 48; 289 | 85; 1,410 | 430; 1,526 | 1,753 |
| One is killed | 11; 26 | 55; 150 | 101; 1,090 | 382; 894 | 1,382 |
| One runs for a tenth of the time | 10; 17 | 44; 131 | 83; 397 | 262; 826 | 602 |
| A broker does | 7.9; 14 | 48; 1,252 | 80; 912 | 405; 2,313 | 1,935 |
| The rush hour moves | 10; 23 | 68; 664 | 99; 748 | 447; 2,933 | 1,227 |
| Two neighbours are killed | 11; 23 | 86; 626 | 119; 638 | 524; 2,553 | 1,027 |

| | Half of the machines | 90% | The last | The limit |
|---|--:|--:|--:|--:|
| Steady p99 of each load machine's scores, ms | 86 | 107 | 107 | 15 |
| A drained worker's last handoff, s | 3.8 | 22 | 22 | 0.2, to copy 68 MB |
| Its last bins' return, s. Four steps had not ended after 40 | 15 | 21 | 21 | 2.0, for 688 MB |

In the steady phase, workers computed for 17% of the time, sent for 9%, lost 9% to their hosts and were idle for 65%. For brokers it was 8%, 15%, 3% and 73%. Nobody waited for a disk.

**What has ended.** With the slow broker, scores were prompt again after 4 s, while the fault went on. The loss of two neighbours cost 1.0 s, and not 5.2. No leaders went round a trio.
Batches for the fleets' exchange fell from 940 a second to about 200, and steady alerts took 1.5 times the scores' p99, and not 2.3. Leaders left a follower out 34 times in 390 s, and 21 of those were in the last two phases.

**What has not.** Scores are still 1.5 times the floor, and 2.3 in the drain. The kill took 1.4 s, and not 0.8. Of the drain's 66 handoffs, 17 fell back, against none before. Four workers were demoted in that phase, whose release at once may count so, but we did not trace it. Up to eight of the 48 were demoted at a time.

**The new bottleneck is one trio's links.** The last two phases had five spells of about a second with no fault to explain them. Two came with moves of leaders, and this is the likely cause of all.

| MB/s | Steady | The drain | The slow broker | The rush hour | The loss |
|---|--:|--:|--:|--:|--:|
| A worker received, as a mean | 1.8 | 4.1 | 4.5 | 5.1 | 4.6 |
| The brokers of the input's trio sent | 62, 66, 63 | 117, 77, 70 | 9, 148, 136 | 13, 164, 141 | 0, 101, 195 |
| Those of the other trio sent | 2, 10, 0 | 4, 19, 0 | 4, 35, 0 | 6, 35, 0 | 4, 38, 0 |

One connection between these machines carried 115 MB/s. Two things add up.

1. **Moves scatter bins over lanes, for good.** A worker that owns or follows one bin of a lane fetches the whole lane. Its traffic more than doubled in the drain and never fell again, so takers and standbys should be chosen among those that read the lane already.
2. **Half of six brokers are set apart for the exchanges,** which now have little to do. The other three hold every lane, and when one of them is slow, two lead them all. At full size only a quarter are apart.
