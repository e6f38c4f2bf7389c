# Draining a tenth

**Problem.** A tenth of 400 workers took 38 s to drain, for a copy that needs 2 s. A tenth of 48 took 17 to 19 s, for 283 MB.

## Where the time went

`sim.TenthDrained WORKERS EVENTS_PER_SECOND` drains every tenth worker of a simulated cluster in the fleet's shape, and prints what the steps wait for. It checks no output.

| Suspect | Evidence | Verdict |
|---|---|---|
| The budget for moves | With a store that answers at once, 20 workers at 70,000 events/s were done in 2 s, and 400 at 4,000 in 3 s. At the slowest pace a tenth's handoffs cost 8 s, and closings may add half. | Not the cause, which had been our guess |
| Making the plans | Each drain is planned by itself, over all bins. That took about 0.14 s for 131,072 bins, by the simulator's profile, or 6 s for forty. | Some of it. Left |
| Steps that copy | A standby took only up to 1.1 times its fair share, though it takes a third of its owner's bins in a failure. Among 48 workers, 283 of 550 MB were copied for that reason, or because a standby was demoted. | **The cause** |
| Their wait for a checkpoint | Such a step waits for up to 25 s. Half of 40 workers ended at 27 s, and all five of 48 within two seconds of each other, while the store's machines were 77% busy. | Its mechanism, by inference. The steps' own times were not kept |

## What was changed

| Change | Gain |
|---|---|
| **A standby takes a drain's bins up to 1.5 times its share,** if its own bins then take at most 40% of its time. It computes them already. | In `PlannerTest`, a drain of one worker in forty copies nothing, where it copied three fifths. No worker begins to read another lane, which had added 40% to the appends of scores. |
| **After 6 s without a checkpoint, one destination at a time may replay a lane.** | A step whose standby is unfit waits 6 s and not 25. [Letting all of them go after 8 s](fifty-workers.md#a-drain-replayed-its-lanes-from-minutes-ago) had raised the workers' traffic 18 times. |

**Neither has been timed on many machines.** The price of the first is that three workers have a third more than their share until a rebalance, so their closings take longer.

A checkpoint at once for every bin that loses its cover would save up to 5 s more. We did not build it, since a lost rack would set off all of them together.
