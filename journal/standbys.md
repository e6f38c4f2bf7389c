# Standbys, and a takeover in a second

Unless a section says otherwise, runs are on 8-core VMs that also ran three brokers and the load, with the store on tmpfs and at most 2 s of stolen time, and every
output was right. Those machines are nearly full before anything fails, so every tail is longer than on 32 cores. `F1` is
`bench F1 --scale 0.25 --seconds 10 --linger 5ms`, with 20 to 25 s more of warm-up.

## Why other keys suffered more in 0.2.0

[Three suspects](cost-of-the-fixes.md) were timed with the thread's own CPU clock, on the three takers of one run. In ms for each taker:

| Work | In all | Longest stretch | Under the scheduler? |
|---|--:|--:|---|
| The exchanges' ends (new in 0.2.0) | 47 to 55 | 5.6 | No |
| The replay checks, in every duty cycle (new) | 16 to 26 | 2.1 | No |
| The sinks | 15 to 23 | 11.2 | No |
| The replay | 137 to 167 | 17.7 | Yes |
| Of that, rehearsals | 29 to 45 | 6.7 | Yes |

So 0.2.0 had added four times as much unscheduled work as there was before, and an event sits that out in each of its duty cycles. Scans and
checks are bulk work now, and start at [a mark](marks.md).

| F1, no standbys | Other keys' p99, ms | Over steady |
|---|---|---|
| 37ff8eb | 162, 161, 157 | 5.9, 6.8, 6.4 |
| be7413a | 381, 266, 162 | 10.2, 8.3, 7.3 |
| be7413a without the exchanges' ends | 227, 279, 311 | 7.5, 10.0, 14.3 |
| be7413a with slices of one turn | 243, 210, 202 | 7.7, 5.9, 10.2 |
| 02bf82c: scans as bulk work, marks, closed links | 116, 248, 216 | 3.1, 6.4, 7.0 |

**No single suspect explains it, and these runs do not prove the cure.** The first guess, the exchanges' ends alone, was wrong. A takeover from
the store saturates these machines, and that hides the rest.

## Noticing a loss

A killed process closes its sockets. The leader waits 300 ms all the same, because a proxy may reset a healthy link, and the writer now reconnects in
10 to 20 ms. A silence is borne for 1 s where every bin has a warm standby. The danger of both is a storm, so they hold only while most other workers
have been heard in the last 250 ms, over links that have not closed lately. After one takeover the takers' bins have no standbys, so the next needs the full time-out.

| F1 | Longest wait of the lost keys, ms | Other keys' p99, ms | Over steady |
|---|---|---|---|
| Killed, be7413a | 4,588, 3,391, 2,900 | 381, 266, 162 | 10.2, 8.3, 7.3 |
| Killed, no standbys | 2,949, 3,523, 2,589, 2,327 | 116, 248, 216, 213 | 3.1, 6.4, 7.0, 9.5 |
| **Killed, standbys** | **836, 815, 832** | 46, 46, 46 | 2.1, 1.8, 2.8 |
| Paused, be7413a | 2,982, 3,588, 3,244 | 266, 289, 266 | 12.0, 10.1, 8.2 |
| **Paused, standbys** | **1,524, 1,311, 1,196** | 87, 43, 39 | 2.9, 1.4, 1.8 |

The first run of each row with standbys is from before ebc36fb. **Other keys miss their target of 1.5 times** in all but one run. Stack samples of every stall over 6 ms
showed why: between `Evicted` and the first output, each step runs for the first time in that JVM, linking lambdas and interpreting. It is
150 to 200 ms of the thread, in stretches of up to 33. ebc36fb starts tenures in turns. A rehearsal at start-up should cure more, and was not built.

`chaos` can cut a worker off. With 20 s between faults and no moves, so that standbys were warm, the longest wait in four cuts was 1,833 ms and the median
1,269. One of them was too short to be noticed. As `chaos` usually runs, under constant moves and with one fault straight after another, standbys are seldom
warm. One cut then cost 3,321 ms, against 3,767 at be7413a, and the worst of three kills 5,572 ms against 6,366. No run here had S3 as its store.

## Giving way

A follower used to merge with its worker's own cursor. That reads the lane once, but every event then waits for the standbys' events, timers and cold
cells, and only the leader could end that, seconds later. A standby now has its own cursor and reader, and runs in duty cycles that found nothing else to do. So
giving way needs no decision and cannot flap. It fetches every 50 ms, and in batches it took 27 to 34 ms a second where the same events took their owner 37 to 55.
The price is a second reader of the lane.

The leader only decides what is worth keeping. In one run's prefill, which overloads every worker, each gave up standbys once, and had all again before the steady phase.

| `bench P1 --scale 0.1`, as above | Steady p99, ms | Through the drain | The drain, s |
|---|---|---|---|
| No standbys | 46, 22, 40 | 57, 39, 45 | 5.4, 3.1, 4.0 |
| Standbys | 35, 20, 26, 24 | 53, 55, 52, 54 | 5.4, 0.6, 2.1, 7.4 |
| No standbys, tenures started in turns | 26, 27, 26 | 31, 43, 54 | 1.6, 2.9, 2.5 |
| Standbys, tenures started in turns | 23, 21, 22 | 43, 34, 39 | 0.5, 0.5, 3.5 |

With standbys the worst second is the one in which the whole drain happens. The threads here are about 20% busy, and the machine has no room for P1's 40%.

## On by default

These runs are of `bench P1 --seconds 10 --extra-warm-up 10` at full size, in turn, on a 32-core machine that ran nothing else. The engine is 5670a3d's.

| | No standbys | One |
|---|---|---|
| Steady p99 → with the drain, ms | 36.1 → 32.4 (a noisy host), 18.1 → 19.2, 19.2 → 20.0 | 20.5 → 21.3, 17.7 → 20.0, 19.5 → 20.7 |
| Worst second, ms | 65, 39, 34 | 64, 29, 39 |
| The drain, s | 12.4, 8.9, 9.2 | 8.1, 8.6, 4.9 |
| Alerts, ms | 73, 46, 47 | 49, 51, 46 |
| Vehicles' windows, ms | 991, 971, 901 | 1,319, 2,884, 897 |
| The engine's cores, steady | 4.2, 3.4, 3.5 | 4.3, 4.5, 4.5 |
| Bins of 1,152 with no warm standby before the drain | | 304, 512, 396 |

Scores hold, so one standby became the default. The windows were later in two runs.

**But they held partly because the standbys had given way.** A median second had 240 ms of own events, 360 of standbys and 210 of sleep: the thread
was at its limit of two thirds, with half of the machine idle. We had expected batches to make a standby's event cheaper than its owner's, and at this rate they do not.
So `F1-peak` went to the store for some of its bins, and their output waited 2.3 s. The limit exists to leave the core to the compiler and the state's threads. It now holds only where
the machine has no idle core for those.

| With that change, at 35136ef | Before | After |
|---|---|---|
| P1: bins with no warm standby before the drain | 304, 512, 396 | 37 |
| P1: steady p99 → with the drain, ms | As above | 21.1 → 19.7 |
| `F1-peak`: bins with no warm standby | 340 | 0 |
| `F1-peak`: longest wait of the lost keys, ms | 2,327 | 746 |
| `F1-peak`: other keys' p99, ms, and over steady | 30.7, 1.40 | 22.7, 1.28 |

The later commit has other changes too, among them totals that are combined before an exchange, which make a closing cheaper for a standby as well.

## Takeovers on 32 cores

These are `benchmarks/with-s3 CASE --seconds 10 --extra-warm-up 10`, with SeaweedFS and all other files on tmpfs. Each run began while the outputs of the one before were
being checked. [A script](../experiments/takeovers) prints each second's p99 beside the workers' accounts.

| Case | Longest wait of the lost keys, ms | Under 50 ms again, s | Other keys' p99: steady → after, ms | Ratio |
|---|--:|--:|---|--:|
| `F1-peak` | 746 | 1 | 17.7 → 22.7 | 1.28 |
| `F1-peak`, at 244242e | 971, 856 | 2, 1 | 18.9 → 28.2, 17.8 → 23.8 | 1.49, 1.34 |
| `F1-peak-pause`, at 244242e | 1,196 | 2 | 14.0 → 23.8 | 1.71 |
| `F3-rack` | 786 | 1 | 19.2 → 30.7 | 1.60 |
| `F3-both`, at 244242e | 2,130 | 3 | 20.5 → 45.6 | 2.23 |

Every bin had a warm standby before each fault. In the pause, other keys had one second of 47 ms and then 15 to 23, as after a kill. The ratio is missed because that run's
steady p99 was the lowest, while three threads still end up with the work of four. No fix was tried.

**The other keys' rise on eight cores was mostly that machine's.** We had blamed 150 to 200 ms of code that runs for the first time, and planned a rehearsal at start-up.
Samples of the thread's own CPU time found 60 to 80 ms for a whole takeover: 20 to 35 in reading the ledger, and the rest in scans and checks. It loads
about 50 classes. On 32 cores the longest stretch was 15 ms, so the rehearsal was not built.

**`F3-rack` misses the other keys' ratio, and that is traced only in part.** Their p99 was 54 ms in the second of the kill, back at 20 for three seconds, and then 45 and 53. Those two seconds
are when the 848 bins that had lost a copy are due for their first frequent checkpoint and get new standbys, and a closing fell into them too. Which of those it was is not known, and no fix was tried.

## The rival

[Files placed ahead](../experiments/files-ahead) follow each checkpoint and compute nothing. One run of F1 each, on one machine:

| | No standbys | Standbys | Files ahead |
|---|--:|--:|--:|
| The engine's cores, steady | 1.90 | 1.95 | 2.30 |
| A worker's disk before the fault, MiB | 280 | 150 to 410 | 570 |
| Longest wait of the lost keys, ms | 2,327 | 815 | 1,597 |
| Other keys' p99, ms | 213 | 46 | 100 |

We expected the rival to be cheaper. But it needs a checkpoint every 5 s and a restore of each, which cost more than computing at this rate, and its takeover
still replays. Ours reopens the bins for each checkpoint, which a finished one would not, so its CPU is an upper bound. The standbys' disk is low only because their
changes were still in memory: in the end it is twice the state too. Where events are dear and state is small, the rival would win on CPU.

## Rare checkpoints and pins

A bin with a warm standby is checkpointed every 300 s, or after two million of its writer's events in the lane, which bounds the replay when both copies are lost.
The bytes that this saves were not measured here.

A standby cannot put the owner's newer files under its own, since pages of timers differ between copies. So it loads again, a quarter of its bins at a time, by an
`Unfollow` and a `Follow`. That needed no new rule in the ledger. Keeping the old copy until the new one is level would close the gap in which those bins are not warm.

Two things went wrong with rare checkpoints.

- After a drain, the new standbys replayed from old checkpoints, for 30% of each thread. The leader now waits up to 8 s for a fresh one.
- Seed 711116 damaged a current checkpoint that nobody could repair, and nothing replaced it for minutes. A lane with damage now keeps the frequent interval.

## Under faults

`chaos` ran with the new default on a 32-core machine that other work overloaded. No run lost an input or gave a wrong output.

| Options | Load average | Result |
|---|--:|---|
| `--seed 727045 --faults 50` | 110 | Passed |
| `--seed 263372 --only kill-owner-of-standbys,kill-owner-and-standby --faults 12 --at-once 1` | 100 | Passed. Five kills found warm standbys, and seven were of two workers. |
| `--job operators --seed 942401 --faults 40` | 150 to 195 | **Failed** after 20 faults: output did not resume in 120 s |
| The same 20 faults, with `standbys=0` and with 1, side by side | 100 to 130 | Both passed, and resumed in 21 and 32 s |

In the failed run, two workers were 100 and 150 s behind, over 90% busy, and waiting for cells for 70% of the time. They had been giving up standbys since the first
second, and 106 of 113 bins had none. That points to the starved machine, as in [other such runs](overload.md). One pair cannot rule out that standbys slow this job's recovery, whose
state outgrows the cache even without them.

## In the simulator

One seed in three with standbys also kills all of a bin's copies at once, and closes living writers' links. Of 9,000 seeds on the way, 711116 was this
work's, and two others failed for reasons that have nothing to do with standbys. At 352734f, 3,000 more passed, and so did 2,646 poisoned ones that all had standbys and faults.

| Rule removed | First seed to fail | Caught by |
|---|--:|---|
| Bins that are set apart leave their old cursor | 0 | An exception |
| A standby that is promoted leaves the others' cursor | 99 | `Progress` |
| An old owner that is not wanted as a standby is dropped | 0 | `Progress` |
| A standby makes checkpoints rare only while none is damaged | 1208 | `Progress` |

The last is a rare catch. With later code none of 1,500 seeds noticed it, so `StandbysTest` now checks that rule directly.
