# Timing 0.7.0

These are the first runs of the cases since hedging, strands and the gate, at fe3b9124, on a virtual machine of 32 cores (AMD EPYC) and 128 GiB whose host had other tenants.
`experiments/release-timing/next` ran them. All but P1 and W1 had 16 processors, beside another case. Every output was right. Latencies are p99 in ms.

| Case | Stolen, s | Result |
|---|--:|---|
| P1 | 138 | Scores 23.2 steady and 45.3 in the drain. In the drain and after, alerts 62, vehicles' windows 438 and fleets' 62. |
| W1 | 109 | Scores 119 over a floor of 52. The killed worker's keys waited 1,884. |
| G1 | 12 | Prompt after 2 s. The longest wait was 553. |
| F2-coordinator | 12 | The longest alert took 794. |
| F2-broker | 119 | The longest score took 3,162. |
| M3 | 29 | Done in 32 s, 25.3 steady and 38.1 in the move. 868 handoffs fell back, and the longest alert took 3,883. |
| L2-any | 29 | 50.4 steady and 154 in the drain. |
| L3-ferry | 34 | 53.5 steady and 130 in the move. |
| D1 | 34 | Protected in 15.5 s, 18.2 steady and 16.4 in the drain. |

## An earlier run: P1 at 42eebf9e against 0.6.0

The event path, the takeover protocol, the controller and the placement of the windows' sinks have changed since 0.6.0. None of them had been timed in P1.

### Method

`./tidewater bench P1` ran three times each for 0.6.0 (d8dcfb2d) and 42eebf9e, in turn and 0.6.0 first, with no run discarded. Each commit used its own `bench`.
The case had its own size and phases: 250,000 events/s, 500,000 vehicles, 2 GiB of state, 12 s of warm-up and 20 s steady. Then one worker of four was drained.
The virtual machine had 32 cores (AMD EPYC) and 128 GiB, and ran nothing else, but its host had other tenants. The cluster's files were in the default scratch folder.
To touch the machine's memory before the first run, we wrote up to 96 GiB to `/dev/shm` and deleted it.

### Every run

All six runs passed the check of every output, with about 20 million inputs each. Each had 288 handoffs, of which none fell back, and no eviction.
Latencies are p99 in ms, in the order of the runs. "The drain" is its whole seconds alone, and "drain and after" is the 40 s from its start.

| | 0.6.0 | 42eebf9e |
|---|---|---|
| Processors waited for the host, s | 30; 5; 179 | 1; 148; 44 |
| The drain took, s | 7.98; 2.76; 4.39 | 4.96; 4.36; 3.17 |
| The vehicles' windows closed in the drain | yes; no; yes | yes; no; no |
| **Scores,** steady | 23.2; 19.3; 27.9 | 17.2; 24.2; 21.6 |
| The drain | 37.1; 23.3; 39.7 | 21.6; 27.6; 23.3 |
| The drain over steady | 1.60; 1.21; 1.42 | 1.26; 1.14; 1.08 |
| Drain and after | 27.0; 19.1; 29.7 | 18.6; 23.9; 21.1 |
| **Alerts,** steady | 52.2; 41.5; 56.3 | 39.4; 51.2; 46.6 |
| The drain | 93.2; 53.5; 91.6 | 47.4; 57.1; 49.9 |
| The drain over steady | 1.78; 1.29; 1.63 | 1.20; 1.12; 1.07 |
| Drain and after | 58.9; 42.0; 66.0 | 40.7; 51.5; 46.1 |
| **Vehicles' windows,** steady | 243.7; 307.2; 348.2 | 230.4; 329.7; 286.7 |
| The drain | 358.4; 61.2; 485.4 | 409.6; 66.6; 64.5 |
| The drain over steady | 1.47; 0.20; 1.39 | 1.78; 0.20; 0.22 |
| Drain and after | 352.3; 421.9; 473.1 | 385.0; 317.4; 342.0 |
| **Fleets' windows,** steady | 434.2; 362.5; 510.0 | 76.3; 72.2; 70.7 |
| The drain | 477.2; 47.1; 872.4 | 46.3; 53.8; 51.5 |
| The drain over steady | 1.10; 0.13; 1.71 | 0.61; 0.74; 0.73 |
| Drain and after | 589.8; 626.7; 868.4 | 78.8; 70.1; 68.1 |
| Events per CPU-second, steady | 51,392; 56,268; 47,788 | 58,645; 52,626; 51,282 |
| P1's targets that were missed | 3; 1; 4 | 0; 1; 0 |

The new code's one miss is of the alerts' 50 ms, with 51.5 in its run that waited longest for the host. A target is met only if every run meets it, so that one is missed.
0.6.0 missed the fleets' windows' 500 ms in every run, the scores' 25 ms and the alerts' 50 ms in the first and third, and the steady scores' 25 ms in the third.

### What it shows

- The fleets' windows come sooner: 71 to 76 ms when steady, against 363 to 510, and 68 to 79 ms in the drain and after, against 590 to 868.
- No sink's p99 in the drain passed twice its steady one, in either commit.
- The alerts' ratio in the drain was 1.07 to 1.20, against 1.29 to 1.78. Those ranges are close, and the drains did not hold the same closings.
- The ranges of the latencies of scores, alerts and vehicles' windows overlap in every phase, as do those of the cost. They show neither a gain nor a loss.

### What it does not show

- P1 has no rebalance and no failure, so neither a rebalance nor a takeover was timed. No worker was slowed for the controller to act on.
- Only one of the new code's drains held a closing of the vehicles' windows. Its ratio of 1.78 is the highest for that sink in any run. The ratios near 0.2 are of drains with no closing, and are no gain.
- The commits differ by many changes, so these runs do not say which one helped the fleets' windows.
- The waits for the host ranged from 1 to 179 s, and within each commit the steady scores were slower the longer they were. Three runs cannot settle a small difference.
- It is an eighth of the fleet on one machine, and says nothing about the full size.
