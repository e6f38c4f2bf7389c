# 48 workers on six brokers

## The question

Does a tenth of the fleet hold 50 ms, or 1.3 times its floor, on six brokers, now that partitions are placed and writers send on a beat? How many requests does each writer make when it has the processor time to keep its beat?

One machine cannot say. With [400 writers on 32 cores](many-writers.md) the writers were starved, so their request counts were too low and their latencies meant nothing. One machine also has no network between a partition's replicas.
The smallest cluster that answers it has six brokers, since fewer set no trio apart for exchanges, and the 48 workers that give them their share of the fleet's load.

## The answer

The run has not been made, so the question is open. `experiments/many-machines` has gained a slowed worker for it, and that step has not been tried either.
