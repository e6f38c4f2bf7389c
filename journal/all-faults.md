# All faults at once, checked from outside

**Problem.** Release 0.5.0 promises right results through lost logs and wrong clocks. The [earlier outside check](outside-check.md) could judge neither. Its model takes every timestamp for true, and its clients stop
when a log goes back. `chaos` steps clocks, but shares the engine's rules. A model that wrote none of the product's code made this check from the manual.

```sh
testing/outside-check/all-faults.py RELEASE SEED
testing/outside-check/run-java RELEASE DoctorVerdict RECORD/any     # tests the checker on a kept record
```

The first command runs the fleet job twice, with the default partitioning and with `java`. Each run has three brokers, two coordinators and three workers. Kafka's own producer sends 2,000 events a second for uneven keys,
of which about 2% are misplaced and 0.5% are bad. A move, drain or rebalance is asked for about every second. These faults overlap:

- Two kills, pauses or cuts at a time, of a worker, the leader or a broker, from the start until the last replay has ended. Each acceptance and each replay gets one more.
  A cut may be one-way, and may part brokers from each other. Some workers come back with an empty disk, and at the end one broker does. No broker crashes between the copying of a log and the report of its loss.
- Twelve wrong clocks in turn, over the first two and a half minutes. A worker's, the leader's and a broker's are each ahead and behind, by 3 to 45 s and by two or eight days. Kafka's retention and the leader's trimming run every three seconds meanwhile.
- Two lost logs. One takes input (a source, or all disks), and the other a sink, an exchange or a ledger. `accept-loss --yes` is given until it succeeds.

## The promises

| Claim | Promise | From |
|---|---|---|
| `SAVED_ONCE` | Each acknowledged input is in the log once, at its offset and with its timestamp, unless the script itself took it. | Promise 1 |
| `EQUALS_REFERENCE` | Each key's output in all five sinks equals a run of our own model, in order. | Promises 1, 2 and 5 |
| | After `accept-loss`, that run is over the input that is left, and [the manual's rule](../docs/lost-records.md#abandoned-output) says which records stand. Lost output and lost records between stages are made again, and nothing that stands is repeated. | New in 0.5.0 |
| | A misplaced record counts once at its own time, or with `java` is rejected. No pause or lack of processor time rejects an input. | New |
| `LIVE_EQUALS_LOG` | A consumer saw at the time what the logs hold at the end, and otherwise only what the script took. | Promise 5 |
| `ONE_OWNER` | Tenures tile each bin's time, each output lies in its sender's tenure, and no former owner sends after a later one. | Promise 3 |
| `MOVES_END`, `HELD_AT_CUT` | Every step completes or rolls back, and the history agrees with it. | Promise 3 |
| `HISTORY_ACROSS_A_LOSS` | Ordinals that the history calls exact are so, also where the job has gone back. | The HTTP API |
| `TRUE_TIMES` | No output's time is over ten seconds ahead of the true clock. A lane's time never goes back, and no sound timestamp is overruled. | New |
| `LOSSES_TOLD` | Each loss is listed, and no false one. Output is abandoned only after a loss of input, and only within the listed offsets. | Partly new |
| `KEPT_FOR_RETENTION` | No wrong clock deletes input or output. | New |
| `RECOVERS` | No node stops by itself. A loss is reported, can be accepted, and is replayed, and the job is level again, each within two minutes. An empty disk heals with no operator. | The manual |

It does not check promise 4, since latencies meant nothing on this machine. Nor does it check these promises of 0.5.0, which the fleet job or these faults do not reach: bridges' times, `migrate` and upgrades, parked inputs,
guarded values, `byOwnTime`, time zone rules, `--keep-state`, `set-time-back`, a source set to `CreateTime`, holes in a log, the trimming of sinks, refused transactions, `go-on-without`, a clean `down`, and a damaged or cloned store.
Of the other guarantees, it leaves out a pause of over 12 s, one broker with an old disk, `synced` durability, and job code that is not deterministic. `run.py` beside it checks promise 4.

## How to know an event's time

| Option | Verdict (reasoning) |
|---|---|
| Take the largest timestamp so far | It is wrong once a timestamp has been overruled. |
| Repeat the rules for confirmations and rulings | That would pass a leader which overrules sound timestamps, or a worker which confirms a false one. |
| **Take the time that the event's score states, and bound it by the clients' clock** | The clients know when each event was sent, acknowledged and answered. Everything else, windows and alerts too, must then follow exactly from those times. |

The price is that any time within those bounds passes, as long as it is a timestamp or a ruling of the lane. The check also does not say how soon windows closed during a fault, only that all did.

## The runs

Each had four cores of a busy machine. A seed fixes the draws, but not how processes interleave. The longest wait for a score includes the time in which a loss was open.

| Seed | Commit | Partitioning | Lost | Inputs acknowledged | Outputs | Steps | Longest wait | Result |
|---|---|---|---|--:|--:|--:|--:|---|
| 81001 | 0bef1f91 | any | All disks, a sink | 529,910 | 819,115 | 71 | 228 s | **Wrong history.** The script also left the job stopped, by taking an empty list of losses for an acceptance. |
| 81002 | 0bef1f91 | java | The cluster's ledger, a source | 347,289 | 546,956 | 151 | 94 s | **Wrong history.** |
| 81002 | 0bef1f91 | any | All disks, a sink | 513,704 | 781,199 | 252 | 183 s | **Wrong history.** |
| 81003 | 56934252 | java | Nothing | 278,335 | 448,488 | 258 | 14 s | Kept. |
| 81004 | 8752b93d | any, no standbys, 40 s of input kept | Exchanges, a source | 351,339 | 546,226 | 192 | 68 s | **17 inputs counted twice.** |
| 81005 | 8752b93d | java, 60 s of input kept | All disks with every node killed, a lane's ledger | 446,910 | 648,824 | 372 | 153 s | Kept, once the checker was corrected. |
| 81006 | 8752b93d | any, two wrong clocks at a time | A sink | 320,382 | 518,568 | 332 | 68 s | Kept. |
| 81007 | ae8182d8 | any | A sink, a source | 323,070 | 514,586 | 180 | 78 s | Kept, once the checker was corrected. |
| 81007 | ae8182d8 | java | All disks, a sink | 448,761 | 668,978 | 541 | 157 s | **431 scores abandoned and not listed.** |

Two more starts were stopped unjudged: one of 81002 for the same mistake in the script, and one of 81004 to take a newer build. Both partitionings together took 9 min 38 s and 8 min 34 s.
`DoctorVerdict` made 24 corruptions of the first record, and each was noticed under its claim. It was not run again after the corrections below, and its case of trimmed input came later.

Three more runs were made at 3d010dbb, side by side on five or six cores each.

| Seed | Partitioning | Inputs acknowledged | Result |
|---|---|--:|---|
| 91001 | java | 306,838 | Kept. |
| 91001 | any | 298,555 | **One window's result came twice,** and `accept-loss` had listed the first: [doubt-2](bugs/doubt-2.md). |
| 81007 | java | 423,644 | Every output was right. **The checker matched 13 releases to no step.** For the one bin that was looked at, each release does have a step with its cut. That was [the checker's fault](#a-second-look-at-the-check). |

## What it found

- **The history was wrong after going back.** It called ordinals exact that were too low, or even below the tenure's first. That was mended in 2c5e61aa, and the later runs confirm it.
- **One wrong clock doubled input.** A broker that is two days ahead forgets every producer. One became a leader just then, and logged a retried batch again. `forgotten-producer.py` shows it at once: the record is logged twice after a step of
  two or eight days, and once with no step. With `producer.id.expiration.ms` at its greatest, 24.8 days, it is logged once after both, and Tidewater's brokers now set that. Both scripts have Kafka look for expired producers every few seconds, and not every ten minutes.
- **[doubt-1](bugs/doubt-1.md)** repeats output after a second loss.
- `status` said that a lane's inputs were all rejected while the good ones only waited, which 42e34dd9 mended. Two things were seen in 81001 and not followed up: `status` said falsely that two processes had one worker's name,
  and a new leader listed no losses while all bins were stopped for one.
- **A new plan could get a lost plan's number** (92002). The cluster's ledger had lost plans 22 to 24, while the lanes' ledgers still named their steps. A bin whose last step was "23.2" waited for that step of the new plan 23, and 11 steps never ended.
  `LostPlansTest` also shows a new plan that ends without moving its bins. The first guess, that a standby coordinator remembered lost records, was wrong: it had restarted since.
  A plan's number is now above all that the lanes name. Forgetting the lanes' steps at an acceptance would lose how the surviving plans' steps ended, and skipping numbers there would miss plans that are made before it.
- Waiting brokers said "The disk of broker 0 null" of a sound disk (92003). They now leave it out.
- A change of leader cuts `accept-loss` short. Under these faults it took up to five tries.

## Where the check was wrong

Each correction was applied to the kept record, and no run was repeated for it.

| Seed | The checker had |
|---|---|
| 81004, 81005 | Held a tenure to ordinals that the history calls lower bounds, where going back had ended it. |
| 81005 | Looked for steps' tenures in the very part of a ledger that the script had taken. |
| 81007 | Counted a lost input's reject as standing. It was listed, but its bin never used that ordinal again. A consumer that goes only by the header cannot tell that either. |

After 81002, crashes were limited to a run's first 150 s, to keep the command under ten minutes. No run had failed for want of that. The limit has since been removed.

## A second look at the check

A model that had written neither the product nor this check went over both the promises and the corrections.

**Some runs had no load for two minutes.** After a loss, the clients closed their producer with a limit of 1 ms. It sometimes went on retrying until its batches expired, and nothing new was sent meanwhile.
Both records of seed 81007 with `java` have no acknowledgement for about 120 s, which covers their first acceptance, and 92001 stalled in the same way. Other long waits in the first table may have this cause, but those records are gone.
The limit is now zero, and `Verdict` prints the longest time without an acknowledgement.

**Crashes could stop early.** Apart from the limit of 150 s, a crash of a broker that had to wait for a loss held up all others. In 92001 none began for 85 s. Another now takes its place.

**The 13 releases were the checker's fault.** One broker's clock was 3 s behind, and the [agreed time](wrong-clocks.md#the-rules-in-050) follows a broker within 5 s. So a step that began at second 38.4 ended at 35.9, before its predecessor's end at 37.2.
The checker dropped it as too early, gave its release a much later step, and so ran out of steps.

| Option | Verdict |
|---|---|
| Ignore the order of steps | That is looser. |
| Allow 5 s of disorder everywhere | That is looser wherever the clocks were right. |
| **Allow as much disorder as the script's own step of a clock, around that step only** | It was chosen. A step that did not fall back must now also have its release's very millisecond, where any later cut used to do. All 2,170 releases of that record then match. |

**The three corrections are tighter.**

| Correction | Now |
|---|---|
| A tenure that going back ended | Its output may not lie before its `fromMs`. An earlier tenure that the replay overlaps is held to its `toMs` too. Abandoned output is checked as well. A tenure may be missing only if the script took its own lane's ledger from before the consumer had heard of it. |
| Steps that the cluster's ledger lost | Releases are always matched. One is excused only between its bin's last output before the damage and ten seconds after the damage. There it takes only a step with its very cut, since four such releases of 92002 had used up the steps of later ones. That excuses 106 of its 488. |
| A lost input's last reject | The exception is gone. What stands follows from the sinks and the counts alone, and never from the input. |

`DoctorVerdict` has eight new corruptions, which aim at these three and at the order of steps. All 33 were noticed in the record of 92004 with `any`. The new ones were not tried on the earlier checker.

One exception is new. In 92004, workers appended 44 control records to the source between the end of the live consumer and the final reading. A control record beyond the consumer's last offset no longer counts as missed.

### The runs after that

They shared their four cores with builds and tests. From 92002 on, each had 37 to 51 crashes, of which 14 to 26 began in an acceptance or a replay.

| Seed | Commit | Partitioning | Lost | Inputs acknowledged | Outputs | Result |
|---|---|---|---|--:|--:|---|
| 92001 | e6f07209 | any | A source, a lane's ledger | 449,870 | 694,575 | Kept, but with the stalled producer and the earlier checker. |
| 92002 | e6f07209 | any | The cluster's ledger, all disks | 693,743 | 1,094,101 | **11 steps never ended,** through a reused plan number. Every output was right. |
| 92003 | The change of 7be2ed86 | any | A sink, all disks | | | It was stopped unjudged. The script emptied a broker's disk while another was still starting, and the brokers waited for an operator, as the manual says. It now waits until they are in sync. |
| 92004 | 6f00967e, with the fix for plans | any | A sink, a source | 555,062 | 865,073 | It failed on 44 late control records. Kept, once the checker was corrected. |
| 92004 | The same | java | All disks, a lane's ledger | 661,775 | 1,044,816 | The same, with 8 records. |
| 92005 | c3dc1ec8 | any | All disks, a lane's ledger | 495,962 | 782,421 | Kept. |
| 92005 | c3dc1ec8 | java | Exchanges, all disks | 507,163 | 798,363 | Every output was right. **Some lost partitions were not listed, and one release matched no step.** |

The checker was not changed for the two faults of 92005. This was the first reading of them, and [the next section](#two-faults-at-a-change-of-leader) corrects it.

- **Unlisted losses.** All disks went back by 5.8 s, and 24 partitions were listed. Partitions 0 and 1 of the source and 0 to 2 of the scores were not, although the consumer had read records there in that time.
  The leader was paused, one worker was down, and another was killed before the brokers returned. The third followed only lanes 2 and 3. That resembles [the stated limit](../docs/lost-records.md#limits) for a loss whose witnesses have all ended.
  But the next leader's aggregator logged that partition 1 of the source had lost records, and had not had that recorded when it was killed 4 s later.
  The listed losses took the whole job back, so state was exact. An operator who sends again only what was listed would still miss input.
- **The release.** Its step is listed, with the same cut to the millisecond. But the step's end is stamped about 45 s early, when one broker's clock was 45 s behind and the leader was new.
  Probably few clocks had voted, and a tie goes to the earlier time. The checker allows only for clocks within 5 s, so it took the step for an earlier one.

## Two faults at a change of leader

A third model, which had written none of the above, traced both faults of 92005 to the product. `ChangeOfLeaderTest` has a case for each of the three fixes, and each failed without its fix.

**The unlisted losses were not the stated limit.** That limit covers one round of 2 s whose witnesses have all ended. Here a new leader had led for 2.8 s before the brokers died, and it was still running 5 s after it found the first loss.
Evidence could get lost in two ways.

- The aggregator has a Kafka client of its own. That client settles whether its appends were lost before it fails, but nobody asked it. Its findings now go to its process's leader, and wait if that is between two terms, as it was here.
  They are dropped if another leader has accepted losses meanwhile, since they could otherwise stop the job hours later.
- A deposed leader could replace the store's landmarks with older ones. The former leader woke from its pause while Kafka was away, and believed for 23 s more that it led. It writes its pages even when a look times out.
  The next term found only two losses that no live process had reported, which suggests that most pages were old. **That this happened in 92005 is an inference,** since the pages have been replaced since.

| Option for the pages | Verdict (reasoning) |
|---|---|
| Write no page after a look has timed out | A true leader would then not store what it last read before an outage, which is just when logs go back. |
| Skip the page if the stored one is later | An idle partition could then keep a lane's list of checkpoints from ever being renewed. |
| A file for each term | It has no race, but needs a new layout and someone to delete the files. |
| **Read the page first, and keep its later landmarks** | It was chosen. It costs one small read for each page that is written, at most ten a second. A leader that is paused between that read and its write can still replace that page. |

**The step's end followed one clock because of a tie.** The same leader dated two losses 44.7 s early, 0.6 s into its term, while broker 2 was 45 s behind. Workers sent their clocks' readings only to the leader, and a standby appends next to nothing.
So a new leader could have two votes, its own and one broker's, and a tie goes to the earlier. Workers now send their readings to every coordinator.
Giving a tie to the node's own clock would let that one clock take time ahead, which is worse. The manual states the case that remains, in which no third clock has been heard at all.

### Review of the changes that followed failures

| Change | Verdict |
|---|---|
| Steps may end out of order by the script's own step of a clock | It is sound, but began 10 s before the clock was set. It now begins only as long before as the step is large. The 10 s afterwards stay, since a broker's vote lasts that long. |
| Control records beyond the consumer's last offset are ignored | It is as strict. It covers only the source's control records, so any event or output there still fails. |
| A release within lost plans takes only its exact cut, or is excused | It is sound, since the step itself is gone. It applies only when the script names the cluster's ledger, and the tenures and output of those bins are still checked. |
| A broker is emptied only while the others are in sync | It is sound. The guarantees have brokers wait where an absent one may hold the only copy. The run fails if they are not in sync within two minutes. |
| The upgrade scene `relay` follows the advice of `migrate` | It is as strict, since it demands the refusal and its text. That branch has still not run. |
| `relay` waits for its backlog before the backup | It is narrower, but hides no loss that its failed record shows. There, each of 17,741 sales has exactly one answer in its account. The 502 whose copies were lost had been answered by 0.4.0 before the loss, and the three rejects were repeated during that release's `accept-loss`. No scene now migrates a job that has lost such copies. |

One more check was looser than its comment. After whole disks went back, it demanded only partition 0 of the source and of the scores. It now demands all eight.

### The runs with these fixes

The two partitionings ran side by side on four cores each, which other builds shared. **Each has exited with 0, but not on the same commit.**

| Seed | Commit | Partitioning | Lost | Inputs acknowledged | Outputs | Result |
|---|---|---|---|--:|--:|---|
| 93001 | ae4c3c83 | java | A source, exchanges | 666,174 | 1,059,830 | Kept. |
| 93001 | ae4c3c83 | any | All disks | | | **The brokers never came back:** [clocks-2](bugs/clocks-2.md). It was stopped with its output unjudged. |
| 93001 | 497fd05b | any | All disks, exchanges | 399,540 | 629,911 | Kept, and all eight lost partitions of the source and the scores were listed. |
| 93001 | 497fd05b | java | A source, exchanges | 1,025,849 | 1,638,389 | **The second replay took over two minutes.** All ten other claims held. |

Commit 497fd05b had a patch for clocks-2, which has since been taken out. Its pass does not show that the patch worked, since a run meets that second only by chance.

In the last run, the two minutes after the acceptance had 18 crashes, and the machine's load rose to 200. Bins kept losing their owners and being placed again. Once the crashes stopped, the job was level within 74 s, with no operator.
So it was not stuck. Lack of processor time is the likely cause, but was not measured. The limit was left as it is, and the run was not repeated.

## With demotions

Another model ran the check after [demotions](slow-workers.md), [standbys whose pins move](standbys-that-stay.md), the watch on slow brokers and a new path for events had been added. It had written none of them.

**The first run failed, because the checker knew nothing of demotions.** It matched 35 releases to no step. The leader had demoted their worker 0.3 s before, and [the manual](../docs/troubleshooting.md#a-worker-is-slow) says that such a handoff is no plan's step.
The script now follows the coordinators' logs, and a release may lack a step only while its own worker is demoted. Those tenures and their output are checked as before.
The kept record passed once its one demotion had been copied in from the log. No fault was aimed at that worker just then: it was 2.6 s behind on shared cores, 8 s after a broker had been killed.

`--aim` replaces the random faults by a scene of `aimed.py`:

```sh
JAVA_OPTIONS=-Dvehicles=2000000 testing/outside-check/all-faults.py RELEASE SEED --aim repinned --rate 3000
testing/outside-check/all-faults.py RELEASE SEED --aim demoted
```

- **`repinned`** waits until a standby's pin has moved, and kills the owner. As the successor next writes to that lane's store, it is killed, or killed and emptied, or all workers are, or its files are emptied while it runs.
  In a fifth round its files are emptied before the promotion. Workers have 256 MB each, and their state grew from 23 MB in the first round to 1.2 GB in the last.
- **`demoted`** lets a worker run for a fortieth of the time. When its bins begin to go, it kills a successor, the leader, or two of those three.

| Seed | Commit | Partitioning | Faults | Inputs acknowledged | Outputs | Longest wait | Result |
|---|---|---|---|--:|--:|--:|---|
| 94001 | aa0e5199 | java | All, with the loss of exchanges and of all disks | 384,340 | 597,977 | 104 s | It failed on 35 releases in a demotion. Kept, once the checker was corrected. |
| 94002 | aa0e5199 | java | `repinned` | 1,666,111 | 3,301,590 | 61 s | Kept. In no round had the successor published anything for its new tenure when it was struck. |
| 94003 | aa0e5199 | any | `demoted` | 772,735 | 1,248,489 | 17 s | Kept. Output was level 3.5 to 9.0 s after each kill. |
| 95001 | c315c572 | any | All, with the loss of a sink and of a source | 327,006 | 517,767 | 77 s | Kept. |
| 95001 | c315c572 | java | All, with the loss of exchanges and of all disks | 290,874 | 441,664 | 41 s | Kept. |

No run was repeated. The last two ran side by side on eight cores each, and neither needed the new excuse. `DoctorVerdict` has three new corruptions beside that excuse, and each was noticed in the record of 94001. Its others were not run again.

Three things were seen and not traced. None changed any output.

- In 94003, the first demotion took 10 s, which resembles [slow-1](bugs/slow-1.md). The second took 1.3 s, and the others came about a minute apart, which is the leader's limit.
- In that run, a demoted worker still had 32 bins 9 s after its successor and the leader had been killed. The scene then restarted it.
- In 95001 with `any`, a restarted worker was reinstated, and yet was listed as demoted 50 s later. Both coordinators were killed within 2 s of that decision, while a broker was down, so it probably never reached the ledger.
  The checker would not excuse that worker's releases in such a case.
