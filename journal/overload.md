# A starved machine evicts its own workers

**Problem.** A worker is evicted after 1.5 s without a heartbeat, so that its keys resume within 3 s. In a run of two
minutes at 50,000 events/s on a 32-core machine with a load average of 250, healthy workers missed that limit in turn.
Each takeover gave the others more to do, and an evicted worker comes back empty. One worker ended with 1,120 of 1,152
bins, and scores were up to 85 s late, a full restart included. All 5,993,987 scores and every other output were right.

| Option | Verdict |
|---|---|
| A longer limit | Every real failure then costs that much. |
| A longer limit for a worker that has just been evicted wrongly | Helps only after the harm, and slows the takeover from a worker that really flaps (reasoning). [Added later](#two-workers-that-take-turns), from the second eviction on. |
| **A longer limit while many workers' heartbeats are late** | In the product. That points to the machine or the network, not to a worker. |

The run was not repeated at that load. On the same machine with nothing else running (cebfc3d), the bins stayed evenly
spread, all 6,002,776 scores were right, and the longest wait was 15 s, in a run that again included the full restart.

## A takeover starves its takers

The longer limit needs three late workers first. With [15 GB on workers of one core](scaling.md#full-density), one kill
was enough to bring down the takers one after another, in two runs of four. In the second, a profile showed the event loop of
a cold JVM with a tenth to a quarter of its core. Twenty threads that read the store had most of the rest: each weighed
a sixth of the loop, so together they outweighed it three times. Its turns took over a second.

| Option | Verdict |
|---|---|
| Fewer threads for the store | Tried first, from 64 to 16. It was not enough, and the reads wait for round trips. |
| **The lowest priority for those threads** | In the product. Together they now weigh about half as much as the loop. |
| Heartbeats from a thread of their own | A loop that is stuck in the job's code would keep its bins for ever (reasoning). |
| **That thread repeats the loop's last heartbeat, for up to 10 s** | In the product. A dead, paused or cut-off process is noticed as soon as before. |

In the next four runs at that density, only the killed worker was evicted.

## A restart is no sign of starvation

In two chaos runs with one fault at a time, at least five of 18 killed workers were evicted only after 6 s. We first blamed a leader that
had been cut off just before, but the roster ignores silences that span its own deafness. It did count the silence of a
worker that had been killed and started again. Three of those in 30 s looked like starvation, and stretched the limit for
the next failure. `TakeoverTest` shows that. A heartbeat now says whether its writer is the first of its process, and such a
silence is not counted. Pauses of three workers still are, since nothing tells them from starvation.

## Two workers that take turns

`ChaosTest` failed once on six processors that two other clusters shared: every output was right, but output did not resume in 120 s.
Two of its three workers were evicted in turn, about every 10 s, mostly for a stalled log. Each eviction threw away a replay. The
limit never stretched, since that takes three late workers. And the stall that they reported included the time for which their own
threads had been held up, and so had read no answers.

| Change | Why so |
|---|---|
| A reported stall grows by at most one and a half intervals with each heartbeat | Only a thread that keeps listening can tell that the log is silent. One that is cut off is idle, so it reports as soon as before |
| From its second eviction in a row, a thread that comes back in the same process gets twice as long each time, up to eight times, for a minute | Its return proves the eviction wrong. The first is free, so that a worker that was paused once and then dies is taken over in time |

The test's faults were run as `chaos --seed 1` on two processors, beside busy loops. Each figure is one run's count of evictions for
silence or a stall, and includes the few that the faults deserve.

| Busy loops | Before | The first change | Both |
|--:|--:|--:|--:|
| 1 | 30 | | 13 |
| 2 | 14 | | 7 |
| 3 | 5 | | 1 |
| 4, begun before the first fault, which never came | 41 | 30 | 23 |

**That halves the evictions, and is no cure: none of these runs resumed within 120 s.** Eight JVMs had about one processor between them.
In the runs with three loops hardly anyone was evicted, and lanes were still minutes behind. With ten loops, no cluster started. In
the run with four loops and both changes, the check of the sinks gave up on 16 rejects, which the live consumer then received.
No other output was missing, and none was wrong.

Three of these runs also found a fault in starting local nodes. A killed worker looks dead at once, but its threads of the lowest priority took
over 10 s to end, and held its directory's lock. Its successor gave up after 5 s. Starting a local node now waits for the lock.
