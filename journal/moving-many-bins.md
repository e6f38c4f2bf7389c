# Draining 100,000 bins

**Problem.** M3 did not end, or lost its owner [before it began](bugs/evictions-1.md). It needs about eleven cores, so we traced it with `experiments/many-bins/run`, which has no brokers and fits on four.
Figures from that harness are single runs on a shared machine, and it checks no output.

**M3 now ends, and its target is still missed.**

## Each change

| Found | Changed | Gain |
|---|---|---|
| Handoffs went at 3% of a stage a second, also in closings. The destination then fell 5 s behind. | [One budget](move-budget.md). | The harness's drain went from 42 to 30 s, and its worst second from 5,311 to 152 ms. [The new scheduler](named-shares.md) came between those runs too. |
| A worker that joined under load never had all its standbys warm. Its pieces began at checkpoints up to 16 s old, each on a cursor of its own, and were loaded again when they fell further behind. | Where an owner checkpoints in many turns, a follower starts within 3 s of its bins' turn. A piece has at most 2,048 bins. | Bins that were not warm after 20 s fell from 53,000 to 14,000. Before, 22,000 were still left after 140 s, and a drain moved 18,000 in 63 s. That drain now ended in 57 s. |
| `Combiner` went over all 25,000 bins of a lane in one cycle of each closing. Those cycles took 45 to 110 ms. | It judges them in slices. | A closing's longest cycle is mostly under 25 ms. |
| Capturing 2,048 bins held the thread for about 10 ms. | A turn has 1,024. | Not measured alone. With 512, a takeover would open 49 cursors for each lane. |
| The leader grouped all of a lane's bins after each record, a seventh of its time in a drain. | It goes by runs of equal bins, and keeps the result. | Not measured alone. |
| An event touches some 25 objects of its bin, all out of the processor's cache. | They are prefetched level by level, in lanes of over 4,096 bins. | 11% of an owner's time for an event, and 11 to 14% of a standby's, switching it every 37 ms within one run at 30,000 events/s. |
| A destination started 16 tenures in a duty cycle, while the leader went on with the next steps. | Starts go on for 3 ms of each cycle. | See below. |

We had expected upkeep to be the cost, since it took half of the thread in the first full run. That run was a takeover. In steady state it is under a tenth, ZGC's barriers are another tenth, and the rest is events and closings.
A handoff costs about 12 µs for each bin on either side.

## At full size

`bench M3 --seconds 10 --extra-warm-up 10` ran three times at 7a8f43c0, on 32 cores with `replicated` and its data in memory. That commit lacks the table's last change. Nobody was evicted.

| Wait for the host, s | Drain, s | Scores' p99, ms: steady → in the move | Worst second | Longest wait | Output |
|--:|--:|---|--:|--:|---|
| 177 | 87 | 29.7 → 62.7 | 360 | 807 | The check was cut off |
| 81 | 23 | 28.8 → 68.1 | 700 | 1,122 | Right |
| 10 | 54 | 25.7 → 32.3 | 660 | 1,016 | Right |

Alerts' p99 rose 14 and 18 times in the checked runs. No worker's own samples had a p99 over 86 ms, so the long waits were those of bins that were changing hands. We infer that they queued for their tenures to start.
The last change is meant for that, and **has not been timed at full size.**
The harness does not confirm the inference. At half the load it had no such waits without the change: the longest was 184 ms, in a drain of 21 s. With it, on a far busier machine, the longest was 291 ms in over 32 s.

## What is left

- The thread is 70 to 80% busy before the move, and a closing takes 2.4 to 3.8 s of every ten. So the drain has two thirds of the time, and the destination's standbys are seconds behind after each closing.
- A step of 1,000 bins has 1% of the events, and so reaches its second's p99 by itself. Steps of half that size were not tried.
- Standbys that have fallen over 15 s behind are loaded again a few at a time, the smallest first, which splits a lane into many cursors.
- Load reports still carry idle bins, and an idle bin is no smaller.
