# Figures from before 0.7.0

This was the manual's page on performance until the release was [timed](timing-0.7.0.md). It has the last figure of each case up to fe3b9124, with the targets of its time.

All figures are for the [fleet job](../docs/fleet-job.md), exactly once from Kafka to Kafka, with every output checked unless a row says not.
[The benchmarks' README](../benchmarks/README.md) has the method and each case's set-up. Unless a row says otherwise: `replicated` durability,
three brokers, 4 workers of one thread, 4 lanes and 100,000 uneven vehicles, all on one 32-core AMD EPYC virtual machine.
`bench` declares [Java's partitioner](../docs/partitioning.md), except in L2-any, L3 and L4.
The machine's host had other tenants, and no run that they disturbed is left out.

The command is `./tidewater bench CASE`. All but T1-long and the runs beside peers add `--seconds 10`, so that a steady phase holds one closing of
the windows. Each figure in a list is one run, and latencies are p99 of scores in ms.

Each row names its commit. P1, L1, M1 and F1-peak were timed with 0.5.0, with files in memory. The others are from before 0.4.0 unless they say otherwise. Many are older than today's closings, takeovers and standbys. *Eight cores* is a machine of that size, at
74d5a66 where no commit is named, which brokers, load and workers fill nearly to the top.

## The fleet's true shape

P1 is the main case: 500,000 vehicles, 250,000 events/s from Kafka's own producer, 2 GiB of state, and a drain of one worker in four. These
are three runs of it at cc6f4eae, with `--extra-warm-up 10` and files in memory.

| Target | Result | Verdict |
|---|---|---|
| ≤ 20, steady | 22.0, 20.1 and 20.1 | **Missed** |
| The move alone, ≤ 20 and ≤ 1.25x | 27.1, 25.3 and 25.5, or 1.23x, 1.26x and 1.27x | **Missed** |
| The other sinks in the move alone, ≤ 2x | At most 1.31x, 1.33x and 1.95x | Met in these runs. The fleets' windows reached 2.07x with the time after the move, and 2.25x in [an earlier run](timing-0.5.0.md#the-fleets-shape) |
| Done in 30 s, with every standby warm before it | 8.5, 6.4 and 4.6 s. No bin lacked one | Met |
| Alerts ≤ 40 | 49, 49 and 50 | **Missed** |
| Windows ≤ 200 | Vehicles 418, 404 and 373; fleets 786, 746 and 680 | **Missed** |

P2 is the same shape at 350,000 events/s, which leaves the other three threads about 80% busy apart from their standbys. Its target is 50 ms and 2x. These runs,
and those of L1, M1, M1-add, M2 with 1 GiB, M3, M4 and T3 below, add `--extra-warm-up 10`. In some, the check of the run before was still going on at the start.

| Case | Result | Verdict |
|---|---|---|
| P2, at 20195909, which is 0.4.0 | The move alone: 1.63x, 1.12x and, on a busy host, 6.51x. Windows 2.8x to 7.2x. Done in 22, 26 and 31 s | **Missed, and so is the promise:** [by windows in every run, and by scores in one](bugs/K2-38.md#p2-with-the-pace) |
| P2 `--scale 0.8`, 70% busy, at 18045ce, no standbys | 17.7 → 21.2; worst second 34 | Met once, below the target's load |
| P2-timers `--scale 0.85`, at a76f2a3f, which is 0.4.0 | On a busy host, and overloaded before the drain: 3,785 → 7,700, 807 → 6,193 and 1,745 → 10,158. The move alone: 0.82x, 5.40x and 1.37x. Done in 30, 37 and 22 s. In the second run 77 handoffs fell back, and the worst second was 41 s | **Missed, and so is the promise** in one run. [No run had a quiet host](bugs/K2-39.md#p2-timers-with-the-pace) |
| P2-timers `--scale 0.7`, 67% busy, at 18045ce, no standbys | 17.0 → 25.2; worst second 57 | Met once, below the target's load |

## Latency

| Case | Target | Result | Verdict |
|---|---|---|---|
| L1: 100,000 events/s | ≤ 12 and ≤ 1.5x the floor; alerts ≤ 50 | At 187fa400: 13.7, 12.5 and, on a busy host, 268, against floors of 7.8, 8.0 and 20. Alerts 31, 29 and 475 | **Missed:** [the time is in the brokers](full-size.md#l1). Alerts met on a quiet host |
| L1's windows | ≤ 50 | In the same runs: vehicles 76, 87 and 442; fleets 58, 123 and 408 | **Missed:** [a closing](window-tables.md) is 25,000 windows on each thread, beside its events |
| L2: `synced`, 50,000 events/s | ≤ 50, through a drain | At 9aa4c56 with `--extra-warm-up 20`, steady, on eight cores: 67 and 52, against floors of 18 and 24. Half of the case gave 30 to 44 | **Missed** on eight cores, which it fills. [Not run](synced-log.md) on 32 since brokers sync one file, nor through a drain |
| L2-any: the default partitioning and `synced`, at `--rate 25000` | ≤ 50 through a drain; median ≤ 1.5x a declared source's | At 01f7e97d on 12 cores: 194, 142 and 92, against 59 to 111 when declared. A typical event waits 24 to 28 ms for its frontier, or 18 to 25 with `replicated` | **Missed:** [each lane must show a later stamp, and the frontier needs a trip](gate.md#the-wait-of-a-fresh-event) |

## Moves

The targets are: done in 30 s; p99 with the move ≤ 1.25x steady, where 2x is the promise; moved keys ≤ 2x; worst second ≤ 50 ms;
max ≤ 100 ms. An arrow goes from the steady p99 to that of the move and the time after it.

| Case | Result | Verdict |
|---|---|---|
| M1: drain 1 of 4, 4 GiB, 50,000 events/s | At 187fa400: done in 3.6, 4.2 and 3.9 s. 11.8 → 16.1, 11.5 → 15.2 and, on a busy host, 69 → 69. In the move alone 1.65x, 1.56x and 1.27x; other sinks ≤ 1.71x; moved keys ≤ 1.41x. Worst second 21, 20 and 103. No handoff fell back | The promise is kept. **Missed** the 1.25x, and the worst second on the busy host |
| M1-add: a fifth worker | One run, at 98390e76, which is 0.4.0: 7.9 s, 12.6 → 17.4, and 1.52x in the move alone. Other sinks ≤ 1.62x; moved keys 1.37x; worst second 29; max 76 | The promise is kept once. **Missed** the 1.25x |
| M2: one bin of 10 MiB | At 0bb0eac: 2.0 s, 16.1 → 14.7, worst second 21, max 27, at 20,000 events/s | Met once |
| M2: 1 GiB | At a76f2a3f, which is 0.4.0: 0.3 s, to a standby. 14.8 → 18.7, 17.9 → 20.2 and 17.9 → 17.7. In the move alone 2.36x, 3.94x and 3.77x | **Missed, and so is the promise:** [the bin has all of the traffic](bugs/K2-40.md) |
| M2: 10 GiB, more than the worker's memory | One run, at 3bdf60e: 89 s, 49 → 43, worst second 130, max 137 | **Missed** the worst second: [a cold cell holds up its whole bin](move-latency.md#m2-10g-a-bin-waits-as-one) |
| M2: 40 GB, `--set standbys=0 --disk-stall 200ms` | One run, with the workers' files in memory: 185 s, 20.1 → 17.9, worst second 68; every output checked | **Missed** the worst second: [the handoff](strands.md) |
| M3: 100,000 bins and a million vehicles, on one thread | One run just before f5f6b894, on 16 processors, with files in memory: done in 42 s, with a p99 of 42 ms against 28, or 1.48x. The worst second was 1,729 | **Missed:** [moved bins waited for up to 2.4 s](handing-over-ranges.md) |
| M4: one worker paused, one slowed | At a76f2a3f, which is 0.4.0: the others' move took 3.0, 3.8 and 3.8 s, or 1.03x, 0.91x and 1.05x its time without the faults. Moved keys 1.19x, 0.93x and 1.33x; the healthy workers' other keys 1.35x, 1.08x and 1.41x | Met for the healthy workers' scores. [The faulty workers' keys and alerts waited 23 to 40 s, and windows about 40 s](bugs/K2-43.md#m4-with-the-pace) |
| Rush hours, with the autopilot | The next of four lanes gets 70% of the events every 20 s. [Three runs](early-reports.md#with-processes) of four workers on 12 processors, at 36% of a thread each: scores' p99 in each of nine turns was 30 to 66 ms, and no bin moved twice | **Missed** in three turns. The target is 50 ms |
| A worker's load triples, with the autopilot | In the same set-up, the first bins had left after 0.5 s. Its scores waited up to 218, 257 and 299 ms, and alerts 385, 404 and 399 | **Missed** for alerts. The target is 300 ms |
| One worker, and then a second, slowed 10 or 40 times | In the same runs, at 20,000 events/s: scores and alerts waited under 100 ms again after 0.66 to 0.95 s in eleven cases, and after 1.48 s in one | **Missed** once. The target is 1 s |

These are M1's ratios on eight cores, for traffic that nothing was tuned on. All keep the promise.

| `--shape` | p99 with the move, over steady |
|---|---|
| `normal` | 1.32, 1.21, 1.02 |
| `moving-hot-set` | 1.09, 1.21, 0.99 |
| `hot-key` | 1.13, 1.13, 0.93 |
| `mostly-cold` | 1.36, 1.58, 1.40 |
| `late-bursts` | 1.50, 1.23, 0.94 |
| `near-silence` | 0.66, 1.46, 1.08 |

On eight cores, M1-add and M2-1g [can break the promise](../docs/guarantees.md#promise-4).

## Failures

F1-peak-pause and F3 are `benchmarks/with-s3 CASE --seconds 10 --extra-warm-up 10`, with one standby, SeaweedFS as the store and all files on tmpfs.
F3-rack is of 35136ef, and the other two of 244242e.

| Case | Target | Result | Verdict |
|---|---|---|---|
| F1-peak: a worker killed, 1 GiB, P1's load | Output in 0.8 s; ≤ 50 again in 3 s; other keys ≤ 1.5x | At cc6f4eae, with a directory as the store: 0.84, 0.80 and 0.82 s; 1 s each; other keys 1.36x, 1.31x and 1.53x | Met in one run, and **missed** narrowly in two |
| F1-peak-pause | Output in 1.5 s, and the same | 1.20 s; 2 s; 14.0 → 23.8, or 1.71x | Output met once. **Missed** the other keys' ratio |
| F1, cut off | The same | See [one fault at a time](fault-runs.md#one-fault-at-a-time) | Not run at this load |
| F3-rack: four of twelve workers killed | As F1-peak | 0.79 s; 1 s; 19.2 → 30.7, or 1.60x | Output met once. **Missed** the other keys' ratio |
| F3-both: an owner and its standby killed, two of twelve | Output in 10 s | 2.1 s; 3 s; other keys 20.5 → 45.6, or 2.2x | Met once, with 256 MiB a worker |
| D1: a drain of 3.4 GB, in five times the memory | Standbys again in 30 s; ≤ 0.25 of it uploaded; ≤ 1.25x | [Two runs](shared-files.md#all-together) of `experiments/dense/side-by-side.sh`, behind a store that adds 30 ms: 19 and 22 s; 0.03 and 0.04; 1.5x and 0.8x | Met with young standbys, except one ratio |
| D2: a restart of such a worker | Under a minute, with no bin copied | The same runs: 29 and 25 s, and 1% of its files | Met in both |
| D3: both copies lost | Output in 5 s | [The same runs](both-copies.md), with 2.5 GB and 55 s to replay: 2.9 and 2.8 s | Met in both |
| F1 with 10 GiB and no standbys | As F1-peak | One run, at 3bdf60e: 3.5 s; 14 s; 18 → 140 | **Missed:** [the replay waits for cold cells](beyond-memory.md#a-takeover) |
| F2: the leader lost; a broker lost | Scores unaffected; output in 5 s | At 0bb0eac. The leader: 12.8 → 12.4, and alerts waited 1.7 s. A broker: scores waited at most 2.5 s | Met once. The case runs no plan, so the 5 s for plans to resume was not run |

## Slow machines

Unless a row says otherwise, each of these is one run at ed5e2901, with files in memory. The journal has [W1 for 0.6.0](rough-weather.md#the-baseline).

| Case | Target | Result | Verdict |
|---|---|---|---|
| W1, before the kill | Scores ≤ 1.2x the floor; alerts ≤ 2x, and their median ≤ 3x; windows ≤ 3x | Over a floor of 31: scores 64, alerts 121, vehicles' windows 651 and fleets' 191. The alerts' median is 7.2x | **Missed** |
| W1, with the kill | The same; the killed worker's keys in 1.5 s; no living worker evicted | 65, 688, 578 and 1,294. Its keys waited 1.1 s, and nobody else was evicted | The last two were met once |
| G2, at 8,000 events/s on seven full cores | ≤ 150 ms more | [Three runs](hedging.md#what-it-gains) at 59993365: at most 2 ms more for the handoff, and 43 for the longest alert | Met |
| G3-trio, `--seconds 8` | Named in 5 s; ≤ 2x after the move | Named after 20 s, and moved in 2.3 s. Then 0.76x | **Missed** [the naming](slow-trios.md#what-was-seen) |

## Cost and scale

| Case | Target | Result | Verdict |
|---|---|---|---|
| T1-long: a backlog, 4 cores | 3x Flink's events per CPU-second | 1.84x, 1.64x and 1.43x, in [these runs](#beside-flink-and-kafka-streams) | **Missed:** [the writers alone exceed the budget](blocks-and-links.md#what-stands-in-the-way-of-three-times) |
| L4: that with the default partitioning, at `--scale 0.3` | ≤ 1.3x the declared source's time from launch | 1.16x, 1.03x and 1.13x, at 01f7e97d | Met, [if no record is misplaced](gate.md#catching-up) |
| T2: state 5x memory | 5x the best RocksDB peer | At 0bb0eac: 97,000, reading 11.5 GiB from the disk. Side by side in one process, 3.3x to 3.6x Flink on RocksDB | **Missed:** [cold reads and merges](beyond-memory.md) |
| T3: 4M vehicles on one machine | 1M events/s within 50 through a drain | One run, at 18045ce, with `--rate 500000 --workers 8 --lanes 8 --worker-memory 5g`: 20.9 → 25.5, worst second 44, on 7.4 cores for the engine and 10.1 for the brokers. Timed for 40 s | [500,000 holds](full-size.md#the-second-round). Higher rates were not run, so 1M is **unproven** |
| T4: paced, at half size | 2x Flink's events per CPU-second, at ≤ 20 | At 9aa4c56 on eight cores, with `--workers 2 --lanes 2 --rate 100000 --extra-warm-up 20`: 0.93x, 0.97x and 0.96x, at 36, 26 and 181. Flink's p99 was 13 s | **Missed:** [requests and wake-ups](requests.md) |
| S1: 400 workers on 400 machines | ≤ 50 or ≤ 1.3x the floor; M1's ratios; F1, F3 | See [scaling](../docs/scaling.md#results) | **Missed,** at 2.4x the floor, in one run. The move's ratios and F3's 10 s were met. With 52 workers, scores' p99 and the ratios were met |
| S2: 1,000 workers | S1 within 2x | Only [on earlier code](scaling.md#the-figures-of-earlier-releases), which missed it | Not run |
| C1: writes to the store, at 15 GB and 5,000 events/s a worker | ≤ 0.6 MB/s; ≤ 0.1 writes/s | The backend over three simulated days (`experiments/full-density/CheckpointBytes.java 60 72 1`): 0.87 MB/s and 0.10 writes/s with standbys, over a floor of 0.33 MB/s. Without standbys it was 3.5 and 0.7 at 3378799. The leader adds up to 10 writes/s in all | **Missed,** [for a quicker takeover](both-copies.md) |
| S3: 8 workers of 15 GB | M1's latencies; F1; C1 | Only four, on earlier code and without standbys: see [scaling](../docs/scaling.md#full-density) | **Unproven** for this release. Those runs **missed** the worst second and F1 |

On four cores or fewer, as in T1, workers [compile later](mechanisms.md#cost), which saves CPU. [The journal](baseline.md) compares L1, M1 and T1 with the first whole version.

## Beside Flink and Kafka Streams

`--peers` runs the engines in turn on the same brokers, here three times each. Only the peers' scores are checked.

`./tidewater bench M1 --peers --rate 15000 --state 1g --extra-warm-up 20` goes from four workers to three, on eight cores.

| Scores, ms | Steady p99 | p99 with the move |
|---|--:|--:|
| Tidewater | 28 to 45 | 41 to 52 |
| Flink 2.3, heap and changelog, 100 ms checkpoints | 1,600 to 2,000 | 3,700 to 6,400 |
| Kafka Streams 4.4, memory, 200 ms commits | 260 | 1,400 to 2,100 |

That machine is too small for Flink's checkpoints. On 32 shared cores its steady p99 was 313 ms.

`./tidewater bench T1-long --peer flink` works through a backlog, in which Flink commits every 10 s. These runs are of 1949925c's event path, on 32 EPYC cores with files in memory.

| Thousands of events per CPU-second | Tidewater | Flink |
|---|--:|--:|
| The engine | 400, 429, 403 | 217, 261, 281 |
| With the brokers | 245, 270, 251 | 154, 186, 199 |
| The engine, counted from launch | 252, 268, 274 | 202, 222, 240 |

So Tidewater is far ahead in latency, and somewhat ahead in cost. [Earlier releases](timing-0.5.0.md#earlier-releases-beside-the-peers) were also timed beside Kafka Streams and beyond memory.
