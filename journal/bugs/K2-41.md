# K2-41: Another break of promise 4

See [K2-38](K2-38.md).

- **Test.** None that is expected to fail. The likely cause is the processor time that starting thousands of tenures takes, and the simulator charges no time for the engine's own work.

## M3 with the pace

`bench M3 --seconds 10 --extra-warm-up 10` ran on 0.3.0 (83441dd) and 0.4.0 (a76f2a3f) in turn, on a machine of 32 cores that ran nothing else, though its host had other tenants.
Each run was stopped if it had not ended in 242 s. Latencies are p99 of scores in ms.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Seconds that the processors waited for the host's | 10, 16, 1 | 58, 1, 1 |
| The run | Ended in 213 s; stopped during the check; ended in 195 s | All three were stopped after the move had begun, and before any figure |
| Outputs | Right; unchecked; right | Unchecked |
| Bins without a warm standby before the drain | 100,135; unknown; 62,962 | |
| Steady | 21.8, 45.8, 29.8 | |
| In the move alone | 34.0, 144.4, 103.9 | |
| Alerts, steady | 46, 96, 66 | |
| Alerts, in the move alone | 516, 1,122, 2,343 | |
| The drain, in s | 37, about 113, 50 | |

0.3.0 broke the promise for scores in two runs, at 3.2x and 3.5x, and for alerts in all three.

The pace's cost is still unknown here. a76f2a3f got less far than 0.3.0 in every pair, twice on a quiet host. No logs were kept, so a slow move cannot be told from a stall.
That commit is from before the two fixes of [K2-24](K2-24.md), which have not been timed on a quiet machine.
