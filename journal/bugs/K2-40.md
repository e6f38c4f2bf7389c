# K2-40: A move of one large bin breaks promise 4

**Open.** It was found with [K2-38](K2-38.md). [Strands](../strands.md#what-it-costs-a-hot-bins-first-handoff) make that handoff about twice as long.

`bench M2-1g --seconds 10 --extra-warm-up 10` ran on 0.3.0 (83441dd) and 0.4.0 (a76f2a3f) in turn, on a machine of 32 cores that ran nothing else. Every output was checked. Latencies are p99 of scores in ms.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Steady | 20.2, 15.2, 21.0 | 14.8, 17.9, 17.9 |
| In the move alone | 17.9, 30.5, 70.1 | 35.1, 70.7, 67.6 |
| The move, in s | 14.6, 0.30, 0.32 | 0.29, 0.30, 0.30 |

The first run of 0.3.0 had no warm standby, so it copied the bin, and its handoff was a small part of the move.

The pace costs nothing here and cannot help. One bin has all of the traffic, so one handoff holds up every key, and a bin is the smallest step.
A slower move would lower the ratio without making any event sooner, so that was not built. No fix was tried for the handoff's own wait.
It has no test, since such a handoff stayed within 2x in the simulator.

`bench M1-add --extra-warm-up 10 --seconds 10` ran once at 98390e76, on a quiet machine. In the move alone it gave 1.52x for scores, and at most 1.62x for another sink.
