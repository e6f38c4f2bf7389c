# The leader's work in a large cluster

The leader placed standbys on the thread that also judges failures. For every owner in every lane, each second and at each ledger record, it went over all workers.
In a profile of `sim/scale 2000`, that was 79% of the coordinator's time. The aim was under one core at 4,000 workers, and **it is missed**.

## What was tried

The figures are the leading coordinator's cores in `sim/scale`. Each is one run under a profiler, on a machine whose load was three to five times its cores. The runs of 4,000 were stopped before their output was checked.

| Build | Workers | While standbys are first placed | Steady | A drain and a death |
|---|--:|--:|--:|--:|
| Before | 2,000 | 24.9 | 3.0 | 3.3 |
| One list of candidates for each sweep, with the emptiest first | 2,000 | 2.3 | 1.3 | 1.2 |
| The same, with a short cut for workers on one machine | 4,000 | 14.9 | Stopped | |
| **One list for each rack** | 4,000 | 3.8 | 2.9 | 2.9 |

The second row also has two smaller changes, which were not timed alone. The bins that need no frequent checkpoints are worked out once for each lane and sweep, and not at each heartbeat, which had 4% of the first profile.
The median of the workers' clocks is taken sixteen times while each sends a reading, and not at each reading, which had 3%.

The short cut was a wrong guess, and is gone. The simulated racks are of unequal size, so the larger one's workers hold least, and its owners had to pass over all of them to reach the other rack.

Adjusting a lane only when something has changed was not built. It needs a list of everything that can matter, and adjusting is now 9% of the time.

## What is left

No part stands out at 4,000 workers, which send 184,000 messages a second. Frontiers take 20%, on a thread of their own in a real coordinator. Other messages take 19%, and answering heartbeats with directions 15%.
About a quarter is in the simulated node, outside the coordinator's classes. The next step would be fewer heartbeats, or directions only when they have changed.
