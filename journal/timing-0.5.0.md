# 0.5.0 timed against 0.4.0

Old and new took turns on a 32-core machine that ran nothing else, with a new seed for each run and files in memory. The old release is 21973102. Every output was checked, and right.
The machine's host had other tenants, so each table says how long its cores waited for the host during a run.

## The fleet's shape

The commands were `./tidewater bench P1` and `F1-peak`, each with `--seconds 10 --extra-warm-up 10`. Latencies are p99, in ms.

| | 0.4.0 | cc6f4eae |
|---|--:|--:|
| **P1.** Waited for the host, s | 11, 1, 5 | 13, 17, 25 |
| Scores, steady | 38.4, 19.7, 24.3 | 22.0, 20.1, 20.1 |
| In the move alone | 29.7, 21.4, 25.9 | 27.1, 25.3, 25.5 |
| Alerts | 67, 47, 65 | 49, 49, 50 |
| Vehicles' windows | 1,712, 926, 1,712 | 418, 404, 373 |
| Fleets' windows | 2,146, 1,008, 1,794 | 786, 746, 680 |
| Bins without a warm standby | 645, 239, 372 | 0, 0, 0 |
| **F1-peak.** Waited for the host, s | 8, 9, 7 | 10, 8, 7 |
| The longest wait of the lost keys | 2,982, 1,466, 4,424 | 836, 799, 823 |
| Under 50 ms again, s | 5, 3, 13 | 1, 1, 1 |
| Other keys | 59, 132, 158 | 24, 24, 27 |

Windows and takeovers are clearly quicker, and scores are within the old runs' spread.
Three runs of P1 at 3addfe6f, on another day, were better: 18.3, 18.4 and 18.2 when steady, and 25.5, 23.8 and 21.1 in the move, though the fleets' windows reached 2.25x in one. The two commits were not timed in turn, so we cannot say whether the code or the host differs.

## A backlog

The command was `./tidewater bench T1-long`, with `--peer flink` for the new release.

| | 0.4.0 | 5844992d | Flink |
|---|--:|--:|--:|
| Thousand events per CPU-second | 146, 172, 137 | 330, 262, 323 | 261, 293, 260 |
| Waited for the host, s | 713, 32, 78 | 45, 15, 25 | In the same runs |

By the medians an event costs less than half of what it did. Against Flink the runs give 1.27, 0.90 and 1.24 times, so the [1.43 of a single earlier run](whole-backlog.md) was too kind. The target is 3.

## Steady latency and a plain drain

The command was `./tidewater bench L1,M1 --seconds 10 --extra-warm-up 10`. Latencies are p99, in ms.

| | 0.4.0 | 187fa400 |
|---|--:|--:|
| Waited for the host, s | 9, 4, 477 | 5, 31, 1,523 |
| L1, scores | 14.2, 12.5, 13.4 | 13.7, 12.5, 268 |
| The floor | 7.0, 6.6, 7.1 | 7.8, 8.0, 20.4 |
| Vehicles' windows | 135, 126, 122 | 76, 87, 442 |
| M1, steady | 14.7, 12.0, 135 | 11.8, 11.5, 69 |
| In the move alone | 20.4, 16.5, 451 | 19.5, 17.9, 88 |
| The same, over steady | 1.38, 1.37, 3.33 | 1.65, 1.56, 1.27 |
| The move took, s | 9.5, 9.6, 11.2 | 3.6, 4.2, 3.9 |

The third pair measures the host. In the other two, scores are level and windows come a third sooner or more. A drain takes under half the time, but its ratio is worse: the p99 in the move is the same over a lower steady one.

## Earlier releases beside the peers

In a backlog Flink commits every 10 s, and Kafka Streams every second.

| Thousands of events per CPU-second | Tidewater | Flink | Kafka Streams |
|---|--:|--:|--:|
| T1, at cb99759 | 405, 447, 359 | 258, 247, 266 | 108, 110, 103 |
| The same, with the brokers | 211, 219, 183 | 177, 175, 181 | 41, 42, 37 |
| The same, counted from launch | 154, 168, 151 | 186, 173, 185 | 93, 94, 88 |
| T1, at 9aa4c56 on eight cores | 141, 151, 158 | 136, 164, 181 | |
| T1-long, on eight cores | 288, 398, 289 | 174, 222, 184 | |
| T2-long with a shorter backlog, on eight cores; Flink on RocksDB | 149, 120, 127 | 41, 36, 35 | |
