# What a quiet writer costs

## The problem

At the fleet's density a writer has 5,000 events a second, and stands by for as many. Its thread took 48 µs for each of its own, against under 2 in a backlog. The aim is 15.

## Where the time goes

`bench S0 --workers 2 --lanes 1 --set exchange-lanes=1 --rate 10000 --vehicles 20000 --state 80m --bins 656` ran with one broker, and with the beat fixed at the 10 ms of a large cluster.
A writer then sleeps 330 times a second, and makes 160 appends and 115 fetches. One profile on a busy machine gave:

| Part of the thread | % |
|---|--:|
| Kafka's client and the kernel | 39 |
| Upkeep: heartbeats, reports, ledgers and marks | 18 |
| Standbys | 15 |
| Events | 13 |
| Timers and later stages | 7 |

No part does much. It is slow because it is cold: putting one fetch together and sending it took 170 µs. In two other profiles, over 40% of the samples were in code that the optimising compiler had not reached.
On four cores or fewer it comes ten times later than usual, which for code that runs 100 times a second is after eight minutes.

## What was tried

Eight such clusters ran side by side on four processors each of an EPYC host, once, for 20 s after about a minute of warm-up. Figures are µs for each of a writer's own events, as the mean of two workers.

| Variant | The writer | The optimising compiler | Verdict |
|---|--:|--:|---|
| Before | 39.5 | 4.7 | |
| No metrics in Kafka's selector, and the heap in huge pages | 38.3 | 4.2 | Within the noise. The first was kept. |
| That, with compiled code in huge pages | 34.5 | 5.4 | **Kept** |
| That, with G1 in place of ZGC | 28.4 | 5.3 | G1 pauses. |
| With ZGC and the usual thresholds of the compiler | 24.8 | 6.7 | See below. |
| The same with three tenths of those thresholds | 23.4 | 12.2 | It costs more than it saves. |
| The usual thresholds alone | 29.3 | 6.5 | |
| No optimising compiler | 195 | | The job's vectors are then objects. |

The usual thresholds gain most, but only until the compiler would have got there anyway, and [they cost a backlog](mechanisms.md#cost) far more. So the default stays.
We also gave the usual thresholds only to the packages that run for each cycle or request. The compiler then took 154 to 168 ns of each event in T1-long, against 109 to 133 in other runs.
Its own comparison of quiet writers gave too few figures to show a gain, so it was dropped.

**ZGC's heap can have huge pages, and it does not help.** That heap is shared memory, which gets none by default. `MADV_COLLAPSE` gives it them all the same (`experiments/event-cost/huge-heap.patch`).
A loop that only allocates ran a fifth faster. But T1-long took 2,242 and 2,203 ns an event with it, beside 2,134 and 2,147 without.

## What is left

**The aim is missed.** Even with the usual thresholds, events and standbys take about 11 µs for each of a writer's own events, since their state and their bins' objects have left the cache.
The next steps would be fewer requests, and heartbeats that cost less than 1.5 ms each. No run was long enough to show what a writer costs once all of its code is optimised.
