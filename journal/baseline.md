# The baseline, and what changed since

The tag `baseline` (89b87e6) is the first commit with the whole system, the demo and the benchmark. Here it is compared
with b9c87c5, and further down with the older 0bb0eac and 7536b70.

## With b9c87c5

`./tidewater bench M1 L1 T1 --seed SEED --scratch /dev/shm/s`, for the seeds 91 to 93, in turn and `baseline` first, on a
32-core AMD EPYC virtual machine. Each commit ran its own benchmark. No run was left out, and every output was right.
`baseline`'s first run reached our time limit, but had printed all its figures and checks. Latencies are in ms.

| | `baseline` | b9c87c5 |
|---|---|---|
| Seconds that the processors waited for the host | 337, 56, 5 | 29, 10, 63 |
| M1: steady p99 | 48.9, 23.8, 21.8 | 13.5, 12.0, 11.7 |
| M1: p99 with the move | 47.1, 26.0, 23.9 | 13.8, 13.1, 12.5 |
| M1: p99 in the move alone | 26.0, 62.5, 38.9 | 17.3, 16.0, 14.5 |
| M1: worst second | 182, 132, 123 | 30, 19, 25 |
| M1: max | 214, 157, 154 | 49, 48, 45 |
| M1: alerts p99 | 111, 46, 73 | 34, 31, 30 |
| M1: vehicle windows p99 | 541, 206, 175 | 97, 87, 84 |
| M1: the drain, s | 8.9, 10.4, 5.2 | 5.6, 7.2, 7.6 |
| L1: scores p99 | 48.1, 21.8, 18.4 | 16.2, 12.7, 24.7 |
| L1: scores p99.9 | 114, 93, 93 | 26, 18, 33 |
| L1: floor p99 | 11.4, 7.8, 6.9 | 7.6, 7.8, 9.2 |
| L1: alerts p99 | 87, 77, 44 | 39, 32, 52 |
| L1: vehicle windows p99 | 128, 125, 109 | 124, 81, 103 |
| L1: engine cores | 3.2, 3.0, 2.8 | 2.7, 2.4, 2.6 |
| T1: thousands of events per CPU-second | 134, 185, 203 | 354, 428, 266 |
| T1: the same with the brokers | 75, 103, 113 | 242, 279, 189 |

By medians, M1's p99 with the move halved, its worst second fell to a fifth, and T1 rose 1.9 times. In each, the worst new
run beats the best old one. That is not so for L1's p99, where `baseline` won the third pair.

At both commits, L1 and T1 got worse in the order of the wait for the host. That wait is known only for a whole run.
L1 **missed its 15 ms in two runs**, where 0bb0eac missed in one. We suspected
[the limit in time](closings.md#the-limit-in-time-on-the-main-job), but L1 is no worse with it than without.

## With 0bb0eac

`./tidewater bench L1 M1 T1 --seed SEED`, for the seeds 81 to 83, in turn and `baseline` first, on a 32-core AMD EPYC virtual
machine. Each commit ran its own benchmark. No run was left out, and every output was right. Latencies are in ms.

| | `baseline` | 0bb0eac |
|---|---|---|
| Seconds that the processors waited for the host | 22, 45, 162 | 10, 11, 93 |
| L1: scores p99 | 79.9, 41.2, 37.9 | 12.5, 12.2, 20.1 |
| L1: floor p99 | 8.1, 8.5, 10.9 | 7.7, 7.9, 9.6 |
| L1: alerts p99 | 89, 66, 58 | 32, 31, 47 |
| L1: vehicle windows p99 | 709, 224, 225 | 97, 109, 104 |
| L1: engine cores | 2.9, 2.7, 3.0 | 2.4, 2.5, 2.9 |
| M1: steady p99 | 20.6, 15.4, 36.4 | 13.1, 11.2, 13.8 |
| M1: p99 with the move | 30.2, 69.1, 38.4 | 13.2, 12.3, 14.5 |
| M1: p99 in the move alone | 56.3, 22.3, 42.0 | 17.2, 14.9, 17.2 |
| M1: worst second | 180, 303, 130 | 22, 21, 28 |
| M1: the drain, s | 8.1, 8.8, 9.3 | 5.7, 12.1, 10.2 |
| T1: thousands of events per CPU-second | 176, 175, 156 | 449, 299, 392 |
| T1: the same with the brokers | 99, 98, 89 | 303, 198, 263 |

`baseline` waited longer for the host in every pair, which flatters the new code. The earlier comparison, on a calmer
machine, gave `baseline` 29 to 34 ms in L1 and 20 to 23 ms with the move. We do not know why T1's second run was slow.

## With 7536b70: method

```
./tidewater bench L1 M1 T1 --seconds 10 --seed SEED
```

Each commit ran its own benchmark three times, with the seeds 71, 72 and 73, in turn and `baseline` first. The hardware
was a 32-core AMD EPYC virtual machine that ran nothing else, though its host had other tenants. No run was left out.
Columns are named B for `baseline` or N for 7536b70, and then by seed.

| Run | B71 | B72\* | B73 | N71\* | N72\* | N73 |
|---|--:|--:|--:|--:|--:|--:|
| Seconds in all | 191 | 207 | 187 | 196 | 197 | 195 |
| Seconds that the processors waited for the host | 7.5 | 11.2 | 6.4 | 16.3 | 19.5 | 4.7 |

\* Disturbed: the processors waited more than 10 s. The wait is known only for a whole run, so it does not say which
case suffered. The medians include these runs.

## With 7536b70: result

- Every output of every run was right.
- T1 rose 2.7 times, from 158,000 to 423,000 events per CPU-second, and 3.3 times with the brokers counted. It still
  misses its target of 740,000.
- M1 meets its targets for scores and alerts in every run, and its windows stay within 2x, though above 50 ms. Its worst
  second fell from 122 to 21 ms, and its longest wait from 140 to 34 ms. The drain got slower, from 4.6 to 7.6 s.
- L1's score p99 fell from 33.3 to 18.0 ms, but **misses its 15 ms in every run**. It misses twice the floor in two runs,
  and the alerts' 50 ms in one. Its windows miss their 50 ms at both commits, and the vehicles' median rose from 136 to
  162 ms. A steady phase of 10 s holds only one closing, so the windows' figures are rough.
- The engine uses more processor time in the steady phase: 3.5 cores against 3.0 in L1, and 3.1 against 2.4 in M1.

## L1 was better at an earlier commit

The same comparison was made for 540f11e, with the seeds 41 to 43, on another machine of the same kind.

| Three runs each | `baseline` then | 540f11e | `baseline` now | 7536b70 |
|---|--:|--:|--:|--:|
| L1 scores p99, ms | 25.2 to 89.6 | 11.8 to 12.0 | 28.5 to 33.5 | 15.9 to 21.9 |
| L1 floor p99, ms | 7.2 to 9.9 | 7.2 to 7.7 | 8.0 to 9.2 | 7.6 to 8.6 |
| L1 engine cores | 2.68 to 3.30 | 2.55 to 2.76 | 2.87 to 3.04 | 3.35 to 4.04 |
| T1, thousand events per CPU-second | 167 to 197 | 205 to 252 | 149 to 177 | 380 to 479 |

`baseline` was slower this time too, by a median of 28% in L1's p99 and 18% in T1, so the machine may explain some of
the loss. But the worst L1 run was the least disturbed one, and L1's p99 rose with the engine's cores from run to run.
The cause was not found then. [The work on closings](closings.md) brought it back.

## L1: steady, 100,000 events/s

| Figure | B71 | B72\* | B73 | N71\* | N72\* | N73 | B median | N median |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `engine_cores` | 2.87 | 2.97 | 3.04 | 3.35 | 3.53 | 4.04 | 2.97 | 3.53 |
| `scores_p50_ms` | 6.46 | 7.46 | 6.78 | 5.54 | 6.37 | 6.50 | 6.78 | 6.37 |
| `scores_p99_ms` | 28.5 | 33.5 | 33.3 | 15.9 | 18.0 | 21.9 | 33.3 | 18.0 |
| `scores_p999_ms` | 92.2 | 95.7 | 87.0 | 27.1 | 27.8 | 39.9 | 92.2 | 27.8 |
| `scores_max_ms` | 115.2 | 124.4 | 108.5 | 35.8 | 42.8 | 51.7 | 115.2 | 42.8 |
| `alerts_p99_ms` | 45.6 | 65.3 | 50.9 | 42.2 | 47.6 | 54.8 | 50.9 | 47.6 |
| `vehicle_windows_p99_ms` | 183.3 | 113.7 | 136.2 | 161.8 | 129.0 | 227.3 | 136.2 | 161.8 |
| `fleet_windows_p99_ms` | 189.4 | 188.4 | 187.4 | 137.2 | 156.7 | 256.0 | 188.4 | 156.7 |
| `floor_p99_ms` | 9.15 | 7.97 | 8.38 | 8.58 | 8.26 | 7.62 | 8.38 | 8.26 |
| `floor_ratio` | 3.12 | 4.21 | 3.97 | 1.85 | 2.19 | 2.87 | 3.97 | 2.19 |
| `verified` | 1 | 1 | 1 | 1 | 1 | 1 | 1 | 1 |

## M1: drain one of four workers, with 4 GiB in all

| Figure | B71 | B72\* | B73 | N71\* | N72\* | N73 | B median | N median |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `engine_cores` | 2.50 | 2.40 | 2.41 | 2.95 | 3.37 | 3.09 | 2.41 | 3.09 |
| `done_s` | 4.33 | 6.28 | 4.55 | 7.56 | 6.64 | 9.52 | 4.55 | 7.56 |
| `steady_scores_p99_ms` | 17.4 | 22.7 | 19.2 | 13.2 | 14.3 | 13.0 | 19.2 | 13.2 |
| `scores_p99_ms` | 23.2 | 20.2 | 20.2 | 13.8 | 15.0 | 14.1 | 20.2 | 14.1 |
| `p99_ratio` | 1.33 | 0.89 | 1.05 | 1.04 | 1.05 | 1.08 | 1.05 | 1.05 |
| `during_p99_ms` | 19.6 | 28.5 | 56.1 | 15.5 | 18.4 | 16.0 | 28.5 | 16.0 |
| `worst_second_p99_ms` | 122.9 | 121.9 | 114.2 | 20.4 | 22.3 | 21.0 | 121.9 | 21.0 |
| `scores_max_ms` | 154.6 | 140.3 | 136.2 | 34.3 | 34.3 | 28.7 | 140.3 | 34.3 |
| `moved_p99_ms` | 19.3 | 15.2 | 16.9 | 13.3 | 14.3 | 14.1 | 16.9 | 14.1 |
| `moved_p99_ratio` | 1.11 | 0.67 | 0.88 | 1.00 | 1 | 1.08 | 0.88 | 1 |
| `alerts_p99_ms` | 81.4 | 60.7 | 57.9 | 32.0 | 34.6 | 33.0 | 60.7 | 33.0 |
| `alerts_p99_ratio` | 2.96 | 0.60 | 2.02 | 1.06 | 0.97 | 1.15 | 2.02 | 1.06 |
| `vehicle_windows_p99_ms` | 141.3 | 133.1 | 126.5 | 89.6 | 77.8 | 84.0 | 133.1 | 84.0 |
| `vehicle_windows_p99_ratio` | 1.35 | 1.18 | 1.17 | 0.99 | 0.96 | 1.10 | 1.18 | 0.99 |
| `fleet_windows_p99_ms` | 206.8 | 188.4 | 194.6 | 107.0 | 106.5 | 130.6 | 194.6 | 107.0 |
| `fleet_windows_p99_ratio` | 1.33 | 1.12 | 1.18 | 1.35 | 1.09 | 1.50 | 1.18 | 1.35 |
| `handoffs_fell_back` | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `verified` | 1 | 1 | 1 | 1 | 1 | 1 | 1 | 1 |

## T1: a backlog on four cores

| Figure | B71 | B72\* | B73 | N71\* | N72\* | N73 | B median | N median |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `events_per_s` | 632505 | 593247 | 703310 | 1684919 | 1913099 | 1515864 | 632505 | 1684919 |
| `events_per_cpu_s` | 158456 | 148703 | 176598 | 422727 | 479446 | 380043 | 158456 | 422727 |
| `events_per_cpu_s_with_brokers` | 89980 | 85879 | 98887 | 296923 | 326590 | 264124 | 89980 | 296923 |
| `events_per_cpu_s_from_launch` | 92601 | 84259 | 99884 | 176358 | 179502 | 164934 | 92601 | 176358 |
| `engine_cores` | 3.99 | 3.99 | 3.98 | 3.99 | 3.99 | 3.99 | 3.99 | 3.99 |
| `disk_read_mib` | 0.02 | 0 | 0.00 | 0 | 0 | 0 | 0.00 | 0 |
| `disk_written_mib` |  |  |  | 0.57 | 0.47 | 231.5 |  | 0.57 |
| `peak_resident_mib` |  |  |  | 1092 | 1091 | 1143 |  | 1092 |
| `verified` | 1 | 1 | 1 | 1 | 1 | 1 | 1 | 1 |
