# `node start` and a worker that is only slow

**Problem.** At a load of 150, a step in `UserFaultsTest` waited for good for an idle worker, none of whose standbys became warm.

We suspected the new scheduler, beat and move budget, wrongly. The report listed the failures in another order than they had run. The test of an empty mount point had failed first, and had left the worker
without its store, as `status` said. It had failed because `node start` returned after 20 s, while the worker joined after 35 s, so that the next `move` was refused.
The same worker's other starts took 50, 28, 19 and 4 s. We did not measure how much of that is its drill.

| Option | Verdict |
|---|---|
| Have the test wait for the worker | A user's script that starts a worker and then moves bins to it would still fail. |
| Wait long for every node | Whoever starts nodes one by one would wait that long for each that needs a later one. |
| Wait two minutes for a worker whose brokers and a coordinator run | Chosen. The price is that a worker which is cut off, or whose outside Kafka is down, holds the command for that long. |

`SlowStartTest` fails without the change. The simulator starts no processes, so it cannot show this.
