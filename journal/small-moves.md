# Why small moves doubled p99

**Problem.** Promise 4 failed in the [outside check](outside-check.md#promise-4): twice on tmpfs with *tight* settings
(`standbys=1`, `threads=2`, `worker-memory=400m`), and once with the defaults on a shared disk.

**Cause, with tight settings.** A plan of up to 43 small steps ran in as little as 0.4 s, on processors that were nearly
full already. The pacer learns of harm a second late, and at its top pace it left no gap between steps.

**Decision.** A worker's steps and new standbys begin 400 ms apart for each unit of weight, even at the top pace. That is
25 to 100 ms for a small step. The check's drains and rebalances take about half as long again. The failure on disk did
not recur, before or after, so its cause is still unknown.

## Method

```sh
testing/outside-check/run.py RELEASE FOLDER --seed 9203 --seconds 0 \
    --set standbys=1 --set threads=2 --set worker-memory=400m      # the calm phase, with no faults
testing/outside-check/run-java RELEASE Timeline FOLDER         # latency by span and half second
```

The check is unchanged. It ran on 12 processors of a 32-processor AMD EPYC VM whose **other processors and disk were in
heavy use**, so steady latencies are higher than in the first record. Each thread's time on a processor and in the run
queue was sampled from `/proc`. Every output of every run was right. Latencies are p99 of scores, in ms.

## Before

`f7d41bb` had added gaps between steps, and `5b1db41` had made copying cheaper. `6992d8d` has both, and still failed.
The seed is 9203 and the data is on tmpfs, unless a row says otherwise.

| Commit | Set-up | Steady | Its three spans | Moving | Ratio |
|---|---|--:|---|--:|--:|
| `6992d8d` | Tight | 18.2 | 18, 19, 17 | 43.1 | **2.4** |
| `6992d8d` | Tight, seed 31877 | 22.2 | 28, 20, 21 | 55.0 | **2.5** |
| `6992d8d` | Tight, GC logs † | 25.4 | 33, 16, 16 | 52.0 | **2.05** |
| `6992d8d` | Tight † | 28.8 | 23, 19, 33 | 56.6 | 1.97 |
| `6992d8d` | Tight, JFR † ‡ | 64.0 | 105, 42, 25 | 70.5 | 1.1 |
| `b9fcce8` | Tight ‡ | 44.1 | 55, 24, 21 | 65.3 | 1.5 |
| `6992d8d` | Defaults † ‡ | 17.1 | 24, 10, 11 | 16.2 | 0.9 |
| `6992d8d` | Only `standbys=1` ‡ | 16.1 | 21, 11, 11 | 20.5 | 1.3 |
| `6992d8d` | Only `worker-memory=400m` ‡ | 15.3 | 31, 10, 10 | 15.9 | 1.0 |
| `6992d8d` | Only `threads=2` ‡ | 40.3 | 58, 13, 15 | 43.9 | 1.1 |
| `6992d8d` | Defaults on disk, seed 56093 | 102 | 98, 96, 107 | 118 | 1.2 |

† The test suite ran on the same processors. ‡ **These ratios are too kind,** by a mistake of ours: the previous run's
clients were still reading their logs on the same processors in the first steady span. Compare with the other two spans.
The first row overlapped in the same way, though it does not show. Later runs moved the previous one to other processors.

## Evidence

- **Of the three settings, it is `threads=2`.** Against its two clean spans it gives about 3 times, standbys 1.9, and
  little memory and the defaults 1.5 to 1.6, in one run each. Eight writers make two to three times the steps of four, and
  the cluster takes 8.3 of the 12 processors in steady state against 6.7. With all three settings it takes 9.3.
- **The harm is in the short plans.** In the run with GC logs, plans of 0.3 to 0.6 s had a p99 of 30 to 82, and those of
  over 1.5 s had 22 to 26.
- **It falls on everything, not on the keys that move.** Every lane suffered, and the producer's own wait for
  acknowledgements went from 11 to 29 ms. In the worst half seconds 12 threads were waiting for a processor, against 3
  to 5 in the calmer ones of the same moves.
- **No one cost stands out.** Moves added about 0.9 of a processor on average: 0.3 for compilers, 0.3 for the threads
  that copy and load, 0.2 for writers, 0.1 for the leader and 0.1 for collectors. Of the workers' extra samples in JFR,
  nearly half were the replay and a quarter were reading ledgers.
- **Feedback alone cannot keep a p99.** The pace grows by half in a good second and halves in a bad one, so over a third
  of seconds are bad wherever the top pace hurts. The top pace itself has to be mild.

Our first guess was the collector. A worker of 400m has G1, which paused it about four times a second for 7 ms, and for
up to 50. But that setting alone was no worse than the defaults, so the flags were left.

## After

`7b0da5b`, or the same gap on `6992d8d` where marked *trial*.

| Set-up | Seed | Steady | Its three spans | Moving | Ratio |
|---|--:|--:|---|--:|--:|
| Tight, trial ‡ | 9203 | 31.1 | 40, 19, 15 | 24.0 | 0.8 |
| Tight | 9203 | 23.6 | 22, 20, 27 | 32.9 | 1.4 |
| Tight | 31877 | 20.9 | 22, 22, 19 | 34.7 | 1.7 |
| Tight | 74410 | 20.9 | 24, 19, 18 | 26.5 | 1.3 |
| Tight, `d6fd7ac`, followed by 35 faults | 9203 | 45.9 | 54, 27, 18 | 51.6 | 1.1 |
| Tight, `d6fd7ac` | 9203 | 117 | 129, 71, 74 | 97.1 | 0.8 |
| Defaults on disk, trial | 56093 | 101 | 108, 93, 91 | 103 | 1.0 |
| Defaults on disk | 56093 | 105 | 111, 96, 102 | 117 | 1.1 |
| Defaults on disk | 31877 | 137 | 86, 127, 155 | 153 | 1.1 |
| Defaults on disk | 74410 | 143 | 117, 154, 133 | 137 | 1.0 |

The run with faults broke no claim, but **the ratios of both runs of `d6fd7ac` say little**, since their steady state
was slow. In the second, the processors were full, and brokers and clients too took nearly twice the time for each
waking. That points to the VM's host rather than the commit, but was not confirmed. Nor do the runs on disk say much,
where the producer alone waits 80 to 130 ms.

**Single drains still reach 2.5 times** (52 against 21), though the check's sum of all moves does not. Steps to a standby
skip the gap, and each destination may begin a few together after a rest. Pacing those was not tried.

`bench M1 --seconds 10` on 16 processors (`d6fd7ac`) drained in 8.8 s. Its p99 was 12.2 steady, 11.3 with the move, and
14.3 in the move alone. On 8 processors it took 9.5 s, with 34.3, 27.3 and 33.0.

## Large moves on eight processors: still open

Brokers, load and workers share the eight, with `--extra-warm-up 20`, at `7b0da5b`. Most ran two at a time, on
separate processors and one disk. A step of these cases is large, so the gap should change little.

| Case | Done, s | Steady | With the move | Ratio | Move alone |
|---|--:|--:|--:|--:|--:|
| M1-add | 10.7 | 11.6 | 16.3 | 1.40 | 24.3 |
| M1-add | 19.0 | 16.9 | 24.4 | 1.45 | 29.6 |
| M1-add | 11.8 | 18.3 | 27.8 | 1.52 | 35.8 |
| M1-add | 12.6 | 15.9 | 26.4 | 1.65 | 32.4 |
| M1-add, `--seconds 10`, JFR | 14.3 | 16.3 | 34.8 | **2.14** | 33.0 |
| M1-add, `-XX:CompilerThreadPriority=15` | 21.0 | 16.0 | 26.9 | 1.68 | 31.9 |
| The same | 17.2 | 15.1 | 22.9 | 1.52 | 26.5 |
| M2-1g | 15.3 | 6.8 | 9.0 | 1.33 | 11.3 |
| M2-1g | 20.6 | 10.9 | 19.2 | 1.76 | 26.4 |
| M2-1g | 19.4 | 8.8 | 19.1 | **2.18** | 22.5 |
| M2-1g, `d6fd7ac` | 25.4 | 15.0 | 26.0 | 1.73 | 32.1 |

**In the move alone, both cases are at about twice the steady p99, and M2-1g is up to 2.6 times.** In M1-add the steady
state takes 6.4 of the 8 processors. This is the cluster's first move, and the workers' compilers take up to 2.6 more
in its first seconds. Lowering their priority gave no clear gain and longer moves, so it was not kept. In the worst
M2-1g, the compilers of brokers and of the load were the largest addition; why they ran then is not known.
