# Latency: fewer requests, and closings that do not feed themselves

## The problem

The first run of L1 gave a scores p99 of 80 ms, against a floor of 10.9 ms and a target of 15 ms.

Figures are from `experiments/latency/trial CASE --seconds 10`, which wraps `tidewater bench` and adds each kind of
thread's CPU time, wake-ups and page faults. The machine was a 32-core AMD EPYC VM that ran nothing else. *Wait* is
the seconds that its processors waited for the host's during the run; above about 10, the host shows in the figures.
**Each row is one run**, so small differences mean nothing. Outputs were checked unless a row says otherwise.

## Most of the 80 ms was the machine

The first run on a fresh VM waited 119 s and 150 s, and gave 108 and 47 ms. Later runs on the same VMs waited 1 to
21 s. After 80 GB of the VM's memory had been written once, first runs waited 1.5 and 3.8 s. Our explanation is that
the host backs each page on first use. So the gain below is from about 20 ms, not from 80.

## Attempts on L1

| Commit | Change | p50 | p99 | Floor p99 | Alerts p99 | Wait |
|---|---|---|---|---|---|---|
| a52ea71 | None; first run on the VM | 26 | 108 | 10.8 | 209 | 119 |
| a52ea71 | No checkpoints | 7.1 | 19.6 | 8.8 | 36 | 17 |
| a52ea71 | Every heap 1 GiB and pre-touched (unchecked: the checker ran out of heap) | 6.8 | 16.5 | | 31 | 21 |
| a52ea71 | The same with G1 and huge pages (unchecked too) | 6.9 | 17.7 | | 32 | 17 |
| a52ea71 | Linger 3 ms and fetch interval 2 ms, for all partitions | 9.3 | 23.8 | 10.2 | 45 | 5 |
| a52ea71 | Brokers with 3 fetchers, 6 I/O and 3 network threads, not 12, 32 and 8 | 7.2 | 16.8 | 7.6 | 30 | 9 |
| 5aea294 | Fewer broker threads, pre-touched brokers, trickles gather for 10 ms; first run on the VM; 20 s | 12.2 | 47.1 | 10.0 | 89 | 150 |
| 5ee5067 | Trickles gather for six round trips; 20 s | 7.1 | 17.7 | 8.0 | 36 | 25 |
| 3719c4b | Cheaper events during a closing; 20 s | 5.2 | 10.9 | 7.7 | 28 | 1 |
| 3719c4b | The same | 6.1 | 14.0 | 8.8 | 32 | 20 |

The brokers used 7 to 9 cores, woke up to 90,000 times a second, and waited for a core for half to four fifths as long
as they ran. Their cost follows requests. By our count, late windows, exchange records and frontiers made about as
many appends as input and scores did, for a hundredth of the records. So timers' outputs now gather where events have
a sink of their own, exchanges are fetched at most every 4 ms, and frontiers go every 5 ms. A longer linger for
everything only added its own delay. These changes landed beside work on the cost of an event, and their shares of the
gain were not separated.

## A closing that made itself slower

M2-1g has 100,000 timers for one millisecond in one bin. In one closing the scores fell a second behind. Events pass
due timers, and each searched every due moment for its key's. Late windows add about 400 moments a second behind the
crowded one, so slow events meant more moments, and slower events. This was found by reading the code, not by a
profile. `DueIndex` makes the search independent of their number. Timers also get an eighth of a slice, not half,
while events are waiting.

Moves have [an entry of their own](move-latency.md), and so has [later work on closings](closings.md).

## Still missed

- **Windows** are still above 50 ms. See [forecasts](forecasts.md).
- **T3** does not hold. See [the whole fleet on one machine](whole-fleet.md).

## What a standby buys

`bench F1 --seconds 10`, one run each at cebfc3d, with a directory as the store. Without a standby the killed worker's
keys waited at most 1.90 s, and other keys' p99 went from 7.3 to 14.5 ms. With one, 1.64 s, and from 7.5 to 8.0 ms, for
2.07 engine cores against 1.57. Detection is 1.5 s of both, so the default stays none. A slower store would widen the gap.
