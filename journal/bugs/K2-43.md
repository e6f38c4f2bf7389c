# K2-43: Later stages wait for a slow worker

**Open** for bins without a standby that keeps up and has agreed with a mark, as in the first seconds of its copy. Otherwise standbys [hedge](../hedging.md), and a slow worker [loses its bins](../slow-workers.md).

- **Found by** the run with [400 workers](../fifty-workers.md), where a pause in a move made scores wait 3.7 s, and by reading.
- **How it shows.** In the simulator, one worker in eight pauses for 0.9 s. A later stage's handoff between two others ends 821 ms after its planned time, and 14 ms after it without the pause. A first stage's handoff does not wait: 8 ms.
- **Cause.** A later stage's time is the least that its senders have reported, and a handoff waits for its time. The 3.7 s of the first stage were not traced.
- **What was tried.** No fix for 0.4.0. A stage that went on without the slow worker would apply its records out of order.
- **Test.** `SlowWorkerTest.aHandoffInALaterStageDoesNotWaitForIt` is expected to fail.

## M4 with the pace

`bench M4 --seconds 10 --extra-warm-up 10` ran on 0.3.0 (83441dd) and 0.4.0 (a76f2a3f) in turn, on a machine of 32 cores that ran nothing else, though its host had other tenants.
Every output was right, and no handoff fell back. Latencies are p99 in ms, over the moves, the minute of faults and the time after, unless a row says otherwise.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Seconds that the processors waited for the host's | 20, 4, 451 | 12, 7, 726 |
| The move without faults, in s | 3.24, 2.97, 3.29 | 2.91, 4.17, 3.59 |
| The move beside both faults, in s | 5.80, 3.87, 5.79 | 3.00, 3.78, 3.78 |
| Scores, steady | 26.8, 12.0, 11.6 | 12.2, 13.8, 37.6 |
| Scores of moved keys | 14.4, 13.2, 90.1 | 14.5, 12.8, 50.2 |
| Scores of the healthy workers' other keys | 15.7, 13.2, 79.4 | 16.5, 14.9, 53.0 |
| The longest wait of the two faulty workers' keys, in s | 2.9, 7.6, 22.2 | 22.7, 23.7, 40.4 |
| Alerts, in s | 2.5, 6.7, 22.0 | 22.7, 23.6, 40.1 |
| Vehicles' windows, in s | 12.1, 18.4, 34.9 | 40.4, 40.6, 39.1 |
| Fleets' windows, in s | 7.2, 15.5, 35.9 | 37.7, 37.7, 39.8 |
| CPU time of a run, in s | 1,860, 1,699, 1,553 | 1,896, 1,827, 1,768 |

The pace shows no cost in these moves, each of a third of one worker's bins. The case moves only first-stage bins, so it does not time a later stage's handoff.

The faulty workers' keys and the later stages waited longer in 0.4.0 in each pair: 23 s against 3 and 8 s where the host was quiet.
That was not traced, and the two commits differ by many other fixes.
