# stopped-1: `verify` misses output from after a final savepoint

- **How it showed.** After a loss and a final savepoint, `verify` gave 38 findings. The first ten were lost outputs from 13 to 19 ms after the stop.
- **A wrong guess.** The loss had no part in it. Any job whose producers go on after its final savepoint shows it.
- **The engine was right.** In such a run, the first stages' sinks held exactly the 60,338 records that the model of `experiments/restores` gives for the times before the stop.
  Of the 28 findings, 22 were outputs from 3 to 265 ms after the stop, and six were copies of misplaced records that the job never reached.
- **Cause.** `verify` did not know of the stop, and expected the output of all input. A lane gets a few frontiers beyond the stop, so the reference ran a little further than the job.

**Ended** by having `verify` read the stop's time from the store. It demands all earlier output, and calls any later output surplus, even in shards. `VerifierTest` has the three cases, and the same run now passes.
