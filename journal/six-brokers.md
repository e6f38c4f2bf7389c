# 48 workers on six brokers

## The question

Does a tenth of the fleet hold 50 ms, or 1.3 times its floor, on six brokers, now that partitions are placed and writers send on a beat? How many requests does each writer make when it has the processor time to keep its beat?

One machine cannot say. With [400 writers on 32 cores](many-writers.md) the writers were starved, so their request counts were too low and their latencies meant nothing. One machine also has no network between a partition's replicas.
The smallest cluster that answers it has six brokers, since fewer set no trio apart for exchanges, and the 48 workers that give them their share of the fleet's load.

## The answer

**It did not hold 50 ms, and the run cannot say whether it would on quiet machines.** Scores' steady p99 was 266 ms over a floor of 73, and hosts took up to 42% of a broker's time in that phase.
The same machines had lost 2% at most in a test three minutes before. Every output of 59.5 million inputs was right, none of 5,111 handoffs fell back, and no healthy worker was evicted.

This was one run of `experiments/many-machines` at bab0f14c, with 240,000 events/s, 480,000 vehicles, 4 GiB of state, 12 lanes and 15,696 bins.
Brokers had eight cores. The 48 workers, two coordinators, three machines of the store and six of the load had two each. Latencies are in ms.

| Phase | Scores p50 | p99 | Longest | Alerts p99 | Vehicles' windows p99 | Brokers' time stolen, mean and most |
|---|--:|--:|--:|--:|--:|--:|
| Floor | 28 | 73 | 142 | | | 8%, 19% |
| Steady | 78 | 266 | 451 | 283 | 1,868 | 14%, 42% |
| A tenth drained, in 52 s | 42 | 152 | 266 | 204 | 827 | 10%, 20% |
| One paused in the move back | 38 | 119 | 1,507 | 1,294 | 778 | |
| One killed | 35 | 79 | 709 | 533 | 954 | |
| One run for a tenth of the time | 35 | 113 | 272 | 224 | 856 | |
| Three killed | 36 | 113 | 3,179 | 2,884 | 852 | |

Alerts and windows involve two clocks, which differed by up to 45 ms. The leader's files could not be collected, so there are no accounts of the workers' time.

**Requests.** Brokers took 13,000 a second when steady and 20,000 in the drain, and were about a quarter busy. The floor took 21,000. With 52 workers on 13 brokers [it had been 37,000](fifty-workers.md).
Without the load's, that is about 80 appends a second for a writer when steady, and 140 in the drain. The lower count is probably the slow brokers' doing, since a writer sends less often while answers are late.

**What it does not show.** The steady phase was the worst of all, and single seconds later on had a p99 of about 50 ms. That fits the stolen time, but we did not trace it. The drain's ratio therefore means nothing.
The condition for a run of 400 workers, which is 1.3 times the floor here, was not met, so none was made.
