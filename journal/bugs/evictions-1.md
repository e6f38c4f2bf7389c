# evictions-1: a healthy worker is evicted

It was seen in three scenes, which turned out to have three causes.

| Scene | Cause | Fix |
|---|---|---|
| A new worker that had to follow 112,500 bins was evicted because it "cannot reach the log", in two of five runs on an overloaded machine. | Its duty cycles took 0.4 to 2 s each, and a request over a new connection needs about six cycles. Each late heartbeat still added 300 ms to the stall, so seven cycles were enough. | Only 50 ms of a cycle count as a wait for the log (`HeartbeatsTest`). |
| While appends waited 2 to 4 s for a slow follower, healthy workers lost their bins in two runs. | The rule asked only whether some other worker's log was prompt at that moment. | A worker that every broker still answers is borne for 12 s (`TakeoverTest`, `DeposedLeaderTest`). It is evicted after that, since a network can pass small requests and lose large ones. |
| At full size on a quiet machine, M3's only owner lost its bins before the drain began, in two of three traced runs. | It was demoted, and then evicted because it could not release 112,500 bins in 300 ms. The leader found it 2 s behind its standby, which is how long a closing took there. An owner puts a closing off for the sake of its events, and a standby does not. | Timers that a cursor has put off do not count as delay (`ReportedHeadwayTest`). |

We first took the third for a stalled log too.
One further run with a slow follower, at 1,000 events/s, had no eviction either before or after the fix, so only the tests show that fix at work.

`bench` had reported the third scene as a drain of 0.39 s, since the worker had no bins left. It now refuses such a run, waits until the job is running again, and counts evictions.

**Ended** by those three fixes.
