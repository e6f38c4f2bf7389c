# K2-39: Promise 4 breaks on nearly full threads

**Open.**

- **Found by** `bench P2` and `P2-timers`: see [K2-38](K2-38.md).
- **How it shows.** In the simulator, one of four workers that are 60% busy is drained. Events' p99 rises from 135 to 699 ms beside crowds of timers, and that of windows from 267 to 858 ms (K1-33). At 10% both rise by a third.
  Of five starts a second apart, four broke the promise for events, and three for windows. It breaks without the crowds too.
- **Cause.** Events and closings queue on threads that are 80% busy, with or without a move. We had blamed the destinations' replay, but the control below shows that the move adds nothing.
- **What was tried.** The pace of handoffs, in 0.4.0. Running without standbys lowers the waits, but not below twice the steady ones.
- **Test.** Two in `LatencyInMovesTest` are expected to fail, and `suchADrainIsNoSlowerThanThreeWorkersAreWithNoMove` is their control. Their job has far fewer and slower calls than the fleet's.

## The control

These are the lowest and highest p99 of the 5 s windows in each span, in simulated ms. The first column is of events beside crowds of timers, and the second is of windows' outputs.

| | Events | Windows |
|---|--:|--:|
| Four workers | 51 to 66 | 404 to 466 |
| During the drain | 154 to 210 | 1,060 to 1,456 |
| After it | 139 to 271 | 1,047 to 2,099 |
| Three workers from the start, with no move | 180 to 280 | 1,147 to 2,194 |
| Without standbys: four workers | 49 to 63 | 396 to 466 |
| Without standbys: three from the start | 155 to 187 | 932 to 1,163 |

A drain's last steps run on what is nearly the cluster of three. So no change to moves can keep the promise here, short of refusing the drain or making it so slow that its end drops out of the p99.
Only a shorter queue on a nearly full thread would, which is work on the steady state.

## P2-timers with the pace

`bench P2-timers --scale 0.85 --seconds 10 --extra-warm-up 10` ran on 0.3.0 (83441dd) and 0.4.0 (a76f2a3f) in turn, on a machine of 32 cores that ran nothing else, though its host was busy.
Every output was right. Latencies are p99 in ms.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Seconds that the processors waited for the host's | 396, 155, 7 | 222, 76, 396 |
| Of 1,152 bins, those without a warm standby before the drain | 1,082, 1,152, 0 | 1,152, 1,145, 1,152 |
| Scores, steady | 406, 1,020, 18.3 | 3,785, 807, 1,745 |
| Scores, in the move alone | 672, 218, 228 | 3,113, 4,358, 2,392 |
| Scores, with the time after it | 2,015, 430, 172 | 7,700, 6,193, 10,158 |
| Scores, the worst second | 2,195, 481, 236 | 8,290, 40,632, 13,566 |
| Vehicles' windows, steady | 4,145, 5,308, 639 | 11,665, 5,538, 10,289 |
| Vehicles' windows, in the move alone | 4,981, 3,981, 3,424 | 9,175, 13,632, 4,686 |
| The drain, in s | 27.6, 18.4, 5.3 | 30.0, 37.0, 22.2 |
| Handoffs that fell back | 0, 0, 0 | 0, 77, 0 |
| CPU time of a run, in s | 3,044, 2,347, 1,607 | 3,104, 3,041, 2,105 |

These runs do not give the pace's cost. Five were overloaded before the drain and had hardly a warm standby, and the pace applies only to handoffs to standbys.
The one quiet run, of 0.3.0, broke the promise at 12.5x. 0.4.0 had no quiet run, and broke it in one, at 5.4x. Its other ratios, 0.82x and 1.37x, are to a steady p99 of seconds.

0.4.0 was slower with the move in every run. How much of that is the host's, and how much its other fixes', is unknown. The 77 handoffs that fell back were not traced.
