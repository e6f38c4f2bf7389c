# The baseline, and what changed since

The tag `baseline` (89b87e6) is the first commit with the whole system, the demo and the benchmark. Here it is compared
with 540f11e.

## Method

```
./tidewater bench L1,M1,T1 --seconds 10 --seed SEED
```

Each commit ran its own benchmark three times, with the seeds 41, 42 and 43, in turn and `baseline` first. The hardware
was a 32-core AMD EPYC virtual machine that ran nothing else, though its host had other tenants. No run was left out.
Columns are named B for `baseline` or N for 540f11e, and then by seed.

| Run | B41\* | B42 | B43 | N41\* | N42 | N43 |
|---|--:|--:|--:|--:|--:|--:|
| Seconds in all | 224 | 204 | 195 | 192 | 195 | 197 |
| Seconds that the processors waited for the host | 7.11 | 2.15 | 1.54 | 6.38 | 2.61 | 2.39 |

\* Disturbed: the processors waited about three times as long as in the other runs. The wait is known only for a whole
run, so it does not say which case suffered. The medians include these runs.

## Result

- Every output of every run was right.
- L1's score p99 fell from 26.1 to 11.8 ms, and meets its target of 15 ms in every run.
- M1 meets all its targets in every run. At `baseline` its worst second missed 50 ms in every run. The ratios for scores
  rose, because the steady p99 fell further than the p99 around the move.
- Windows got slower in M1: the p99 rose from 102 to 201 ms for vehicles, and from 161 to 253 ms for fleets. In L1 it rose
  from 149 to 203 ms for fleets. These runs do not show why. L1's windows miss their 50 ms at both commits. A steady phase
  of 10 s holds only one closing of the windows, so these figures are rough.
- T1 rose by 15%, from 193,000 to 222,000 events per CPU-second, and misses its target of 740,000 by far. The two
  commits' ranges do not overlap, but the later one is wide.

## L1: steady, 100,000 events/s

| Figure | B41\* | B42 | B43 | N41\* | N42 | N43 | B median | N median |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `engine_cores` | 3.30 | 2.85 | 2.68 | 2.76 | 2.58 | 2.55 | 2.85 | 2.58 |
| `scores_p50_ms` | 13.1 | 6.59 | 6.34 | 5.34 | 5.12 | 5.22 | 6.59 | 5.22 |
| `scores_p99_ms` | 89.6 | 25.2 | 26.1 | 11.8 | 12.0 | 11.8 | 26.1 | 11.8 |
| `scores_p999_ms` | 195.6 | 75.3 | 72.7 | 16.1 | 17.7 | 16.9 | 75.3 | 16.9 |
| `scores_max_ms` | 220.2 | 91.6 | 88.1 | 21.6 | 22.8 | 24.3 | 91.6 | 22.8 |
| `alerts_p99_ms` | 198.7 | 45.3 | 42.8 | 28.9 | 29.2 | 28.4 | 45.3 | 28.9 |
| `vehicle_windows_p99_ms` | 399.4 | 161.8 | 159.7 | 110.1 | 158.7 | 129.5 | 161.8 | 129.5 |
| `fleet_windows_p99_ms` | 401.4 | 148.5 | 142.3 | 164.9 | 223.2 | 202.8 | 148.5 | 202.8 |
| `floor_p99_ms` | 9.92 | 8.96 | 7.17 | 7.23 | 7.36 | 7.68 | 8.96 | 7.36 |
| `floor_ratio` | 9.03 | 2.81 | 3.64 | 1.64 | 1.63 | 1.54 | 3.64 | 1.63 |
| `verified` | 1 | 1 | 1 | 1 | 1 | 1 | 1 | 1 |

## M1: drain one of four workers, with 4 GiB in all

| Figure | B41\* | B42 | B43 | N41\* | N42 | N43 | B median | N median |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `engine_cores` | 2.67 | 2.49 | 2.20 | 2.18 | 2.44 | 2.23 | 2.49 | 2.23 |
| `done_s` | 9.09 | 6.01 | 6.50 | 4.47 | 5.84 | 5.27 | 6.50 | 5.27 |
| `steady_scores_p99_ms` | 55.0 | 18.7 | 15.0 | 12.2 | 14.8 | 12.5 | 18.7 | 12.5 |
| `scores_p99_ms` | 31.6 | 17.9 | 16.5 | 14.5 | 15.0 | 14.2 | 17.9 | 14.5 |
| `p99_ratio` | 0.57 | 0.96 | 1.10 | 1.18 | 1.02 | 1.14 | 0.96 | 1.14 |
| `during_p99_ms` | 50.2 | 27.1 | 16.6 | 18.4 | 18.9 | 18.2 | 27.1 | 18.4 |
| `worst_second_p99_ms` | 165.9 | 86.0 | 89.1 | 21.6 | 22.0 | 20.5 | 89.1 | 21.6 |
| `scores_max_ms` | 199.7 | 103.9 | 107.5 | 34.8 | 44.5 | 30.2 | 107.5 | 34.8 |
| `moved_p99_ms` | 18.9 | 13.4 | 13.5 | 12.9 | 14.1 | 13.6 | 13.5 | 13.6 |
| `moved_p99_ratio` | 0.34 | 0.72 | 0.90 | 1.05 | 0.96 | 1.09 | 0.72 | 1.05 |
| `alerts_p99_ms` | 50.9 | 58.4 | 51.7 | 30.5 | 31.4 | 31.0 | 51.7 | 31.0 |
| `alerts_p99_ratio` | 0.69 | 2.17 | 0.99 | 1.21 | 1.09 | 1.17 | 0.99 | 1.17 |
| `vehicle_windows_p99_ms` | 177.2 | 100.9 | 102.4 | 166.9 | 200.7 | 212.0 | 102.4 | 200.7 |
| `vehicle_windows_p99_ratio` | 1.46 | 0.97 | 1.08 | 1.52 | 1.44 | 1.89 | 1.08 | 1.52 |
| `fleet_windows_p99_ms` | 268.3 | 160.8 | 153.6 | 251.9 | 252.9 | 290.8 | 160.8 | 252.9 |
| `fleet_windows_p99_ratio` | 1.57 | 1.04 | 1.02 | 1.53 | 1.24 | 1.70 | 1.04 | 1.53 |
| `handoffs_fell_back` | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `verified` | 1 | 1 | 1 | 1 | 1 | 1 | 1 | 1 |

## T1: a backlog on four cores

| Figure | B41\* | B42 | B43 | N41\* | N42 | N43 | B median | N median |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `events_per_s` | 665183 | 772473 | 784639 | 816889 | 1006804 | 886067 | 772473 | 886067 |
| `events_per_cpu_s` | 166775 | 193459 | 196543 | 204665 | 251976 | 221790 | 193459 | 221790 |
| `events_per_cpu_s_with_brokers` | 92705 | 110294 | 115356 | 110961 | 140373 | 123733 | 110294 | 123733 |
| `events_per_cpu_s_from_launch` | 89179 | 102025 | 103700 | 95555 | 112964 | 107715 | 102025 | 107715 |
| `engine_cores` | 3.99 | 3.99 | 3.99 | 3.99 | 4.00 | 4.00 | 3.99 | 4.00 |
| `disk_read_mib` | 0.01 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| `verified` | 1 | 1 | 1 | 1 | 1 | 1 | 1 | 1 |
