# Scaling: what broke next

The plan was 10, 50 and then 400 machines. Virtual machines could be had only once, eleven of them, and those went to the
[power cut](power-cut.md). So these runs are on one machine of 32 cores at a load average of 150 to 340. That says little
about latency, but it starves everything at once, which a large cluster will also meet some day. The figures that stand
are in [the scaling page](../docs/scaling.md).

## Planning held up every alert

With 1,100 workers and 131,072 bins, in the coordinator's test rig, the leader's thread spent 22 to 35 ms of CPU on a
status, 57 to 98 ms on planning a drain, and 73 to 355 ms on a rebalance (twelve calls each). The same thread appended the
exchanges' frontiers, so an open dashboard would have delayed alerts every second.

Planning on another thread would need a copy of the cluster's state, and most of a drain's time is probably that copy.
The aggregator needs no state of the leader's, and not even a term, so it got its own thread and log instead. The effect on
alerts was not measured. Planning still delays the leader's pulse: under starvation the leader was deposed at about the time
of a rebalance twice, in run 2 below.

## Everyone starting at once

The leader waited 15 s from the first worker and then placed every bin on those that had come. `up` took 31 s for 110
workers. It now waits 15 s from the latest arrival. This came from reading the code, not from a failure.

## Eviction storms

With 110 processes, 15 healthy workers were evicted, and the run recovered. With 440 writers, 32 lanes and 20,000 events/s:

| Run | Changed before it | Evictions | End |
|---|---|---|---|
| 1 | | 1,322 in 130 s | All 22 workers ran out of heap. 12 terms. |
| 2 | The time-out stretches; lighter ledgers | 428, of which 60 were real | Two empty workers were evicted again and again, and some bins never ran. Stopped by hand. |
| 3 | Placement weighs lanes | 399, of which 50 were real | Every output verified. |

**Run 1.** A writer that was 1.5 s late was evicted, its bins went to eight others, each of which opened another ledger,
and more were late. The stacks of held-up writers were nearly all at allocations, so they were waiting for the collector;
the commonest were in `LaneLedger`, which walked all 4,096 bins with a map look-up for every eviction and fence, and kept a
tree node for each bin's cut. Cuts are now an array, and a run of equal bins is tested once. And when three workers have
come back from silences within 30 s, the time-out becomes twice the third longest, up to 9 s. The two changes went in
together, so their shares are unknown. No healthy writer was evicted for silence after that, except on run 2's two workers.

A fixed longer time-out would have cost every takeover. This costs only those that follow a shared delay: on the
virtual machines, a worker destroyed 8 s after a partition was evicted after 9 s.

**Run 2.** Orphans went to the writers with the fewest bins, so an empty writer got a few bins of every lane, stalled on
their ledgers, was evicted, and came back empty. Each lane that a writer reads now counts as a quarter of a fair share.

**Run 3.** All 349 false evictions came during the prefill, for "cannot reach the log, and other workers can": the
overloaded brokers answered some writers in time and others not. That limit now stretches in the same way, up to 12 s.
This last change has a unit test, and **was not run at this size**.

## Likely next

- In a profile of the leader at 440 writers, reading and parsing reports took 0.27 cores, the coordinator 0.22 and the
  aggregator 0.15, most of it in `Coverage.update`. Reports are capped at 30,000 a second, but the cap was not reached.
- Adding a tenth to 100 workers planned 27% of the bins for 143 MB of 1 GB, and took more than 19 s.
- The leader changed once or twice in every start of 100 writers or more. The cause was not found.
- Each reader of a lane decodes every summary of its ledger, which lists a cut for every bin.
