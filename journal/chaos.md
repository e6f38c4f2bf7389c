# Faults on real processes

## Problem

The simulator has no Kafka client, sockets, threads or disks, and `verify` reads the logs only afterwards. Neither
would notice an acknowledged input that Kafka no longer holds, or an output that a consumer saw and the log later lost.

## Choices

The cases against the options that were not built are reasoning.

- **Proxies on loopback, not packet filters.** They need no privileges, so they run in CI. A cut holds bytes back
  instead of closing the socket, and half of the cuts deliver them when they heal. That gives what matters most to a
  fence: a request that arrives seconds after its sender was replaced. The price is that brokers cannot be cut off from
  each other, only killed and paused.
- **One verifier, run twice:** on the logs, and on the files in which live consumers noted what they got.
- **Kills aimed by the ledger.** A handoff is too short to hit at random. The injector tails the ledger, kills when it
  sees `Follow` or `Assign`, and then reads on to see whether the phase had ended. A miss is counted as a plain kill.

## What it found

### An empty mount point became a second store

Opening a directory store created it if need be. A worker that started while the store was not mounted therefore
made a new one, found every checkpoint "gone", and published checkpoints that no other node could read. In 20 kills and
absences of the store, three of four workers wrote 37 files under their mount points, and workers logged 70 reloads.

The run still passed. The whole input was in Kafka, so bins fell back to the job's start and replayed it. A day later,
with the input trimmed, the state would have been lost. A fallback that keeps results right can hide the loss of what
it falls back from, so the nodes' warnings are worth reading after a run that passes.

Only creating a job now creates a store, and `up` refuses to resume without the job's own file in it.
Test: `UserFaultsTest.nothingTakesAnEmptyMountPointForTheStore`.

### A release with no one time to stand at

Two of three runs of 200 faults broke "one owner at every logical time", in 4 of 14,477 tenures. Every output was
right. A new owner had sent windows from 4 to 104 ms before its tenure began.

Two rules, each sound alone, had met. Events may pass a burst of due timers, and an owner that misses the agreed time
releases where it stands. In the case that was traced, the owner had sent scores up to time 614 and still had timers
for 568, so its cut fitted only one of its sinks. It takes a late handoff in the moment that windows close.

Such an owner now fires those timers first, for up to 3 s, and both seeds then passed. The simulator had checked outputs against the cut's time
only in seeds without faults. `TenuresTile` now does so in all, but with the fix removed, none of 3,000 seeds
reached this case. `LateHandoffTest` now drives one bin into it by hand, and fails without the fix.

Seed 20012996, one of 30,000, later found a gap. The owner's disk was damaged between the event and the release, so its copy of
the bin was being loaded again and knew of no passed timers. It released at once, and the successor sent a window from 100 ms
before its tenure. Nothing was lost or repeated. An owner now also waits while its copy is behind what it has sent. A bin that
could not be loaded within the 3 s was still released, and could show this again.

That limit of 3 s has since been removed. The options, by reasoning:

| Option | Verdict |
|---|---|
| Choose a cut that is true for what was sent | There is none. Scores up to 614 have gone, and windows for 568 have not. |
| Release, and label the tenure as fenced | The same outputs would lie before their tenure, under another name. |
| The owner evicts itself after 3 s | True, but its other bins then need the store, which may be what it is waiting for. |
| **Keep the bin until its timers have fired** | Chosen. The leader already fences an owner that has not released in 60 s, or 5 s if it reports a problem. |

So that the longer wait costs little, a late handoff releases its other bins without that one. Two cases that used to
wait need not: a bin that was whole when its copy was dropped, and one that is merely ahead on a detour. One condition
is left, that the bin has sent output from after its frontier. The second one only made a fenced owner's successor wait for
timers from before its own tenure. Test: `LateHandoffTest`.

### A fenced tenure that counted too few outputs

A scan starts at the checkpoint, so it found nothing in a sink that had been quiet since. `toOrdinals` in
`owners --history` was then too low, and checkers had to excuse it.

| Option | Verdict, by reasoning |
|---|---|
| Publish each bin's ordinals with its checkpoint | Always exact, but some 8 bytes a bin every few seconds, for every reader of the ledger. |
| Read them from the store during the scan | A standby could no longer take over while the store is away. |
| Amend the cut by a later record | A successor that dies first leaves it wrong, with no sign of that. |
| **Count them from the successor's copy** | Chosen. The checkpoint covers what the copy has produced, less what it holds from later offsets. |

`Scanned` now waits for the copy, and says `exact`. It gives up, and says so, if the copy has dropped held output, or if
the bin is assigned onwards first: a worker that cannot reach the store must still be able to pass its bins on. In 4,000
seeds, with budgets for held output down to one byte, 1,853 of 44,616 scans gave up. Records of earlier releases lack the
field, and are read as before.

That wait was at first unbounded, which a review caught. If a step's destination was stuck and its source then died, the step waited
for the scan, and the bins could not be moved on until the step had ended. So the scan also gives up after 30 s.

The wait can add one trip through the ledger after the load, during which the replay goes on.

| Measure | Before | After |
|---|---|---|
| From the fence to the first output, in 400 simulated runs with crashes and default settings: median, 75th and 90th percentile | 8.3, 10.6, 19.0 ms | 8.5, 13.5, 20.2 ms |
| The longest wait for a score, median of ten kills on six busy processors, in two runs each | 4.8 and 2.5 s | 5.8 and 3.4 s |

The second row (`chaos --seed 30012 --faults 10 --at-once 1 --only kill-worker --rate 2000`) is worse in both pairs, so a third run
logged the wait itself. Its median was 3.4 s too. But 118 of 140 scans did not wait at all, nine in ten waited 1 ms or less, and the most that a
wait can have delayed a tenure's start was 96 ms. So that is not where a second went. We take the rest for noise, which is not shown. Of 141 results, 138 were exact.

At `93ddf8c`, `chaos --seed 30011 --faults 60` passed on six processors with the stricter check: 802,309 inputs, 1,045
tenures, and 398 handoffs, of which 52 fell back. Its longest wait for a score was 42 s.

### A worker that cannot reach Kafka kept its bins too long

Its heartbeats go on, so it was evicted only once its log had stalled for 3 s, which already misses the aim of 3 s
in all. The limit is now 2 s. It cannot go much lower: a lost broker stalls every worker, and takes up to 1.5 s to show in
the coordinator's own log, which is how the two cases are told apart. Over the same 12 cuts, of which only two
lasted more than 3 s, the longest wait for a score fell from 4.4 s to 3.3 s on an overloaded machine. That still misses.

## False alarms

- **Ordinals in a scanned cut.** The first run reported 132 cases of two owners, such as "wrote #0 to #11, but its
  tenure ends before #0". A scan starts at the checkpoint, so it counts nothing in a sink that has been quiet since.
  The verifier allows for output that the checkpoint covers, unless [the scan is exact](#a-fenced-tenure-that-counted-too-few-outputs).
- **"The ledger no longer holds offset 41."** Two runs stopped with this from a stock consumer. All three replicas
  held that record. A paused broker had woken believing that it still led, with a log that ended at 40, and the consumer
  had been given an offset but no leader epoch.
- **Manifests that were gone.** Deposed coordinators, and followers that had been dropped but had not yet read so, both
  look for checkpoints that have rightly been collected. They log a warning and do no harm.
- **No output for two minutes.** The machine ran out of memory, and its load average reached 1,670. Two clusters missed
  the limit at the same moment, one of them before its first fault. Their records were right, with 52,062 sends in doubt.
  A third got through with waits of up to 142 s and 98,107 sends in doubt. Both failed seeds passed when repeated.

## Runs

On one 32-core machine that other work overloaded (load average about 100), with `synced` durability and
`--faults 200 --full-disks --rate 3000`. Each run had all 28 kinds of fault, and kept every promise.

| Seed | Set-up | Inputs acknowledged | Outputs checked | Tenures | Handoffs |
|---|---|---|---|---|---|
| 11 | A directory store | 1,573,408 | 2,377,876 | 4,579 | 1,818 |
| 12 | S3, on SeaweedFS | 2,155,948 | 3,274,069 | 4,438 | 1,806 |
| 14 | `standbys=1`, `threads=2`, `worker-memory=512m` | 2,339,688 | 3,638,662 | 5,494 | 2,808 |

These runs of later code had `--faults 100 --rate 2000`, on the same machine. All kept promises 1, 2, 3 and 5.

| Seed | Commit and set-up | Inputs acknowledged | Outputs checked | Tenures | Handoffs | Run |
|---|---|---|---|---|---|---|
| 70419 | `dbfdea2` | 547,719 | 885,998 | 1,793 | 914 | Failed: a paused coordinator exited when the calling shell ended |
| 70419 | `dbfdea2`, under `setsid` | 339,305 | 546,340 | 1,552 | 685 | Passed |
| 88231 | `dbfdea2`, set up as seed 14 | 485,701 | 782,744 | 2,189 | 1,137 | Passed |
| 51977 | `c90adf5` | 336,693 | 543,641 | 1,560 | 727 | Passed |

With `--at-once 1`, output resumes between faults, so each outage is one fault's own. These are the longest waits for
a score, from `--seed 13 --faults 28` on the same machine, with some tens of MB of state. The samples are small.

| Fault | Samples | Longest wait |
|---|---|---|
| A worker killed, also in mid-move or with a damaged disk or checkpoint | 9 | 1.7 to 2.5 s, and once 3.5 s |
| A worker paused, isolated or cut off from the coordinators | 3 | 1.7 to 2.0 s |
| A worker cut off from Kafka alone (`--seed 20 --only worker-from-kafka`) | 12 | At most 3.3 s |
| A worker stopped with SIGTERM | 1 | 0.6 s |
| The leading coordinator killed, paused or cut off | 4 | 0.2 to 0.6 s |
| A broker killed or paused | 2 | 2.3 to 2.9 s |
| Everything killed and started again | 1 | 18 s |

At `23f3949`, on eight shared processors, `--seed 11 --faults 200` passed with 1,603,037 inputs and a longest wait of 46 s.
Seed 13 passed too, but at least five of 18 killed workers in two runs took 6.0 to 6.6 s, and paused ones up to 5.6 s. It was
run a second time to read the leader's log. Three killed workers were evicted only when they had been restarted, 5 to 6 s
later, and a paused one after 4 s. The three kills came within 30 s of a fault that cut the leader off. We take it that
all workers then look late at once, which stretches the time-out as on a starved machine. That was not confirmed, and the
pause came later than that. The machine was busy too.
