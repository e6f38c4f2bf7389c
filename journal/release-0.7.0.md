# The runs of release 0.7.0

## The questions

1. **Where does the time go at full size, with a terabyte?** No run has held over 111 GB. [The last one of 400 workers](four-hundred-workers.md) also led to changes in hedging, in evictions and in brokers' leaderships, which none has timed. Only 400 machines have both the disks for that and enough slow ones among them.
2. **Do 1,000 workers work?** They have not run since the first releases, and the leader hears from each. The same machines can answer that.
3. **What gives when the rate is raised?** Each worker and broker has the same share of the load at a tenth of the size, so 52 machines can answer that, for all but the leader.
