# The tests that 0.5.0 replaced

A fault test may be replaced only by one as strict, and a second reader has to check that. This is that check, for the tests, invariants and scripts that changed between 0.4.0 (21973102) and bc894ce2.
Later readings follow in the order of their time. It went by the diff. Most classes that were deleted along with their mechanism were compared by the names of their cases alone.

## Weaker, and restored

| Check | What had been lost | What happened when it was restored |
|---|---|---|
| K2-12's power cut | The new test had three minutes of retention, and the bug needs less. | **With 20 s it failed.** With an `s3://` store, points are now kept for three minutes at least. |
| tools-2, a distant copy of a 0.3.0 folder | The test was deleted, and nothing refused the copy. | **The bug was still there.** A folder whose nodes last ran at another path now waits for the operator's word, unless the store has a point. |
| `node start` in a distant copy of a 0.4.0 folder | Only `up` still read the store's note. | Both refuse again. |
| K1-46 | `verify` skipped a migrated bridge's lanes altogether. | It checks their tenures, and their old rejects' ordinals and generations. **Their bytes are not compared, so the row is back.** |
| The simulator's wait, after seeds 72 and 261 | A run could end with no output for a bridged record that was stamped over 5 s ahead. | It now runs on to that time and has to settle again. Seed 72 waits 221 s, and passes. Seed 261 no longer ends with such a record. |
| `Counting` | No job of the first format met a loss. | 40 loss seeds with that format in the place of the second passed. |
| `FerryTest` | It sorted a millisecond's copies by key, which hid their order. | One case failed, on a tie with the record from a fast clock, for which no order is promised. It compares each key's records again, as in 0.4.0. |
| `AddedPartitionsTest`, `RewindSearchTest` | Their successors had no case with a deposed leader. | `FerryTest` and `RemainsTest` have one, and pass. |
| `SecuredKafka` | It granted two more permissions than an existing job has. | `SecuredClusterTest` passes without them. |
| The scripts of brokers-3 and brokers-7 | Three kinds of `DAMAGE` were left out. | All three pass. |

For K2-12, a floor for every store was the other choice. But Tidewater syncs a directory itself, and the floor would have kept the fault tests with short retention from trimming anything.

For K1-46, the first attempt also held the old rejects to their tenures' cuts. A real migration then failed `verify`, since the ferry that takes over counts no rejects. A bridge's cuts are therefore left out.

## As strict

| Check | Why |
|---|---|
| Retention 0 in `DamagedStoreTest`, `MovedBinTest` and `TrimmedExchangeTest` | The simulator's janitor never had a retention. With the default of a day, points would hold the files and input that these tests need to be gone. |
| `StandbyReloadTest`'s slower store | It keeps an open bug, K2-46, in sight. The assertion is the same. |
| `Rewinding` | `SurvivorsCount` demands exact counts from the logs alone, and kept state has the old check. A lost token only adds lanes that must be halted. |
| `ReturningWorkersTest`, `RestingBridgeTest`, `GoldenTest`, `HoleAtEndTest`, `GoneBackTest` | Another set-up leads to the same assertions. |
| `LoadedScene`, `Scale`, `UserFaultsTest` | They declare Java's partitioner, and so have the independent lanes that they had after the trial. |
| `MisplacedRecordsTest`, `StraysTest`, `StoppingWorkersTest`, brokers-2 in `CatchUpTest`, the bridges' scripts | They allow no more than before, and mostly less. |
| The scripts of brokers-4, K2-10, history-4, backfill and compaction | They demand each answer exactly once. Those of late requests also prove that one arrived after the expiry. |
| Expected failures that only lost their `@KnownBug` | The bodies are the same. The seed of seeds-7 had shifted, but `RollbackTest` sets that loss up by hand. |

## Changed on purpose

| Check | The new rule |
|---|---|
| `GrownTopicTest` | A migrated bridge orders records by stamp. That promises less where stamps go back or are equal, so `migrate` asks first. The test still demands each record once, and the new order. |
| K1-12's case of size | That limit rejects as before, so the old case would still fail. Its job changes a field, which the manual forbids. `SizeLimitTest` now shows that the limit leaves fields just as an exception does. |
| `HostingTest`'s hash of a class (K1-24), K2-2, K2-6, K2-7, history-4, K1-37 | They are [assumptions or definitions](fault-model.md), and no fixes. |
| K2-9 and its script | The leader trims the sinks. The old script deletes a killed job's output by hand, and still shows the bug. `SinkLossTest` has it as an expected failure again. |
| `AcceptedLossTest`, `DoubleLossTest` | State drops lost input. The old expectations that remain are tested with `--keep-state`. A record that counted on arrival is answered again if its copy is lost, and its first answer is listed as abandoned. |
| The tests and scripts of hangs | A bin is parked. No test stands in for a starved thread any more, but a wrong count of its time can now only park. |
| The tests and scripts of brokers' disks, and appends-3 | A bad or absent disk waits for `go-on-without`, and transactions on a faulty Kafka are refused. |
| The votes and mirrors of `FerryTest`, `LeftoversTest`, trace-4, jobs-25, jobs-28, K1-13, audit-1 | The job or its operator declares, or is refused. |
| The first edition's tests, and `LocalClusterTest`'s marker files | Their mechanisms are gone. `FirstReleaseTest`, `CodeCheckTest` and `LaneLedgerTest` cover the successors. |

## Gaps that are left

- The spare records that `Trimming` leaves in a ledger have no test of their own.
- On a topic with `LogAppendTime`, `verify` lets a live record's copy be dated over 5 s too early, since a wrong broker's clock looks the same. 0.4.0 did not check those times at all.
- `all-faults.py` for a while began no crash after 150 s, but crashes go on throughout again. It still excuses the moves and tenures of a ledger that it has itself put back.
- In `chaos` the bridged topic never expires, since one broker's wrong clock can still delete from it.

## Whether the new tests see their rules

Twenty-three rules were undone, one at a time, and each time a new or changed test failed. They were of sealing, trimming, going back, the store's holder, holes, partitioning, bridges' time, migration, parking, stamps, proofs of an end and brokers' disks.
`StraysTest` missed the rule that an upgrade makes a source wait, and `PartitioningTest` caught it.

Ten of them are new in `sim/mutations`. Each was caught within the first 30 seeds or the first 12 loss seeds, before `Counting` got its third format. So were the entry for parking and the two for rollbacks.

## A second reading, up to a8a73485

These verdicts come from the diffs. They describe the checks as they were then, and [the three of `Verdict`](all-faults.md#a-second-look-at-the-check) have since been tightened.

Only `DoctorVerdict` was run, with the corrected checker, on the record of seed 81007 with `java`. It noticed all 25 corruptions.
But none of them aims at the three corrections, and that record has no loss of a ledger alone, so it does not reach the second.

| Change | Verdict | Why, and what would tighten it |
|---|---|---|
| `Verdict`: a tenure that going back ended | Weaker than needed | The HTTP API does call those ordinals lower bounds. But all output of such a tenure now skips the check of its time too. The check against `fromMs` should stay. |
| `Verdict`: steps whose ledger the script took | Sound for a lane's ledger, weaker for the cluster's | The first is bounded by the script's own record of lane and time. The second stops matching releases with steps for the whole run, and should do so only around the damage. |
| `Verdict`: a lost input's last reject | **Weaker** | It must be listed, and its input gone. But the manual says that a consumer can tell abandoned output by the header, and here it cannot. The checker uses the input log instead. The run showed a fault in the product or the manual. |
| `going-back`: listed records behind a gap | **Weaker** | Each surviving input still needs one right answer. But the manual's new rule holds only for a sink that has lost records, and the model applies it to every sink. |
| The manual's rule for consumers | **A weaker promise** | By the old rule, the three records behind the gap stood, though they were abandoned. The product still sends them, and the consumer must now hold them back. The model also lacks the new rule about equal digests. |
| `going-back`: the input is read from the log | Right, but weaker than needed | The old place of the loss was wrong. What survives is no longer compared with the acknowledgements, so an input that was doubled or altered before the loss would pass. It should be a subset of them. |
| `BridgedTimes.keepsAppendOrder` | **Weaker** | The manual gives such a copy its predecessor's time, and only if the job declares nothing. `verify` checks neither, nor the limit of 10 s. After a step back, any later time up to the highest stamp passes, and a sound live record may be dated over 5 s early. Its new test has no case that must fail. [`AppendOrderCheck` has since replaced it](verify-after-losses.md). |
| `FerryTest`'s records are stamped by producers | As strict for such topics | The assertions are the same. Brokers' stamps have a new rule on purpose, and two new tests. |
| The script of brokers-4 | Stricter | It has the same cuts and waits, and also fails on a repeated answer. |
| The scripts of brokers-5 and brokers-8 | As strict, under a new rule | They keep 100 s and 90 s, and also demand every acknowledged record. They give `go-on-without` if asked, so they no longer show recovery without an operator. That of brokers-8 waits up to 30 s longer for a new leader. |
| The scripts of K2-10 and history-4 | As strict, under a new rule | An expiry of 10 s is refused, so they use 70 s. They prove that a request outlasted it, and demand each answer once. |
| The upgrade check's and the outside check's copy that crosses the start of the new rules | Exact, but fitted to the product | Both models and the manual were changed to the time that the engine gave. |
| The upgrade check's timestamps and versions | As strict | They mend the harness. |
| The upgrade check's `verify` | Looser, within bounds | It allows only `MISTIMED` in the sources, from before the upgrade of a release older than 0.4.0. The model still judges those outputs. |
| The upgrade scenes `reserves`, `past` and `migration` | Other set-ups, not judged | `reserves` now has no standbys and checkpoints every 2 s, `past` allows an unclean stop, and `migration` starts a coordinator first. |
| `experiments/migration/run` | Narrower | It now takes only jobs that 0.1.0 created, with the same assertions for those. |

## The checks of going back and of kept state, tightened

| Check | Now |
|---|---|
| `going-back`: what survives | Each input in the log must have been acknowledged, with that offset, key and value. Only the end of a partition that was put back may be missing, and nothing from before its backup. Five doctored logs were each refused. |
| `going-back`: which records stand | Exactly the manual's rule: the last record of each ordinal below its bin's count. No ordinal may be missing, every other record must be listed, and none may equal the one that it replaces. |
| `going-back`: its producer | It is no longer idempotent. After a second restore of all of Kafka it died of an out-of-order sequence, probably since the broker had given it an id that a worker still used. The first row would catch a doubled input. |
| `KeptStateCounts` | It also demands the lost input that checkpoints had, since going back would pass otherwise. Of a ledger that is lost too, only checkpoints count that are 5 s old, and so in the store. |
| `OutputGoesOn` | It is left out after two accidents, or where an acceptance lists expired output. `KeptStateCounts` still judges those runs. |
| `OneAnswerStands` | An input from around the loss, in an exchange that was given up, may have two standing answers. The manual says so, and seed 7494 shows it. |

A wrong guess: the scenes of kept state first ran with standbys, and five of them passed though no bin was kept. Checkpoints were too rare to hold any lost input,
and the lost input that did count had probably survived as copies. The scenes now run without standbys, and demand the oldest twentieth of the lost input.

## A third reading, from e6f07209 to 8d7a6356

These verdicts too come from the diffs. Neither the outside check nor the fault scripts and the scenes of upgrades were run for them.

### What became of the weaker checks above

| Check | Now |
|---|---|
| `Verdict`: a tenure that going back ended | Tightened. `fromMs` is checked again, and abandoned records are checked too. |
| `Verdict`: the cluster's ledger | Tightened. Only releases within the part that the script took may lack a step. |
| `Verdict`: a lost input's last reject | Mended in the product. The checker goes by the counts, and no longer by the input. |
| `going-back`: records behind a gap, and the manual's rule | Replaced by [one rule](standing-output.md). The model demands every ordinal below the count, and fails on a repeated record. |
| `going-back`: the input is read from the log | Tightened. It must have been acknowledged, and only the ends of the partitions that were put back may be missing. |
| `BridgedTimes.keepsAppendOrder` | Replaced by `AppendOrderCheck`, whose test has cases that must fail. |

### New changes

| Change | Verdict | Why, and what was done |
|---|---|---|
| `Seeds`: three in 17 take savepoints | **Weaker, tightened** | Those with a final savepoint skipped the checks of progress and of steps, and the pinned seed 543779 got another history. Such a seed now runs both with and without savepoints. |
| `Rewinding` skips its check of repeats if output has expired | **Weaker, tightened** | The product's own claim switched the check off. That now holds only in the seeds that retain input for seconds. |
| `KeptStateCounts` excuses any listed record in a sink with a gap | Wider than needed, tightened | It now excuses only what `accept-loss` names as not vouched for. |
| `SharedValueTest`'s view of a part became `FaithfulCopyTest` | As strict, under a new rule | The copy is refused, in eleven cases. Only the old test changed the original first, and that case has been added. |
| `DoctorVerdict` put the lost plans at the ends of time | **Weaker, tightened** | An excuse that was an hour too wide would have passed. They now lie just outside it. |
| The upgrade scene `relay` waits for its backlog before the backup | **Narrower, still so** | No loss reaches the backlog's copies any more, because the model needs their times. It should read them before the loss. |
| `Counting`'s later stage keeps state, and one seed in 50 keeps state after a loss | Stricter, with another workload | No loss seed has a stateless later stage now. Whether the pinned seeds 436113 and 4000788 still reach their faults was not checked. |
| The reference and `verify` use the engine's `FerryFence` | A new rule, but shared | They cannot see a mistake in it by themselves. `verify` still demands a copy of each original (`BridgeCheckTest`). |
| Records that are given up may be missing or count twice | As the manual says | The checks name those inputs from the exchange's own records. With no point, that includes all that reached it between the backup and the acceptance. |
| `verify` after an accepted loss | A new rule | It used to fail without looking. Its excuse for handoffs is [wider than needed](verify-after-losses.md). |
| `MigratedBridgeTest`'s reject with other bytes keeps its original; `BridgeRejectsTest` is back without its expected failure | Narrower, of necessity | Without the original, nothing holds the right bytes or time. That half of K1-46 is a limit, and no fix. |
| `LocalBrokers.pause` | Stricter | It returns only when every thread has stopped, so the fault has really begun. No assertion changed. |
| `OutputInDoubtTest`, `AbandonedOutputTest`, `experiments/going-back` | As strict, under a new rule | They still demand the exact records, and the last two now each record's verdict. |
| Two cases of `LossReportsTest` | Stricter | They demanded a warning about lost copies and records between stages. `KeptStateTest` demands that those are made again. |
| `BridgeLimitsTest`, `ColdStartTest`, `AcceptLossCommandTest`; `going-back` accepts once | Stricter | Each keeps its assertions and demands more, or allows fewer tries. |
| `going-back`'s producer is not idempotent | As strict | A record that it doubled would fail the scene. |
| `Verdict` passes control records beyond its consumer's end | Sound | It still demands every event and output. |
| `all-faults.py` | Stricter | Crashes go on throughout. Its new wipe of a broker waits until the others are in sync, which is all that the manual promises without an operator. |
| `ArchitectureTest`, `sim/mutations`, `OperatorTest`, `ForgottenRejectionsTest`, the simulator's trimming, and new arguments elsewhere | As strict | They follow the source, or Kafka. The tests of doubt-1, kept-1 and trimming-1 lost only their `@KnownBug`. |
| `OneAnswerStands` lets an input that was given up have two answers | Looser, as the manual says | Seed 244 failed it after `--give-up`. Only those inputs are excused, and only in the later stage. |
| `going-back`'s scenes that keep state run with `standbys=0` | Stricter, with another set-up | The oldest twentieth of the lost input must count. Only the simulator now keeps state with standbys. |
| `SavepointsEqualReference` finds operators by their numbers | As strict | It still demands the same set of items for every operator of the version. |

## Restores, and upgrades that change the graph

| Change | Verdict | Why, and what was done |
|---|---|---|
| `SetTimeBackTest`'s case of clocks-1 comes back by an offline savepoint | Weaker in one respect, of necessity | Nothing holds the true times of the leap's events. Later events must now have exact times, and no answer may repeat, which is stricter. The second leap, after the repair, is left to the other cases. |
| `FirstReleaseTest`'s case of migrate-1 became `SavedStartTest` | **Another claim** | The old case demanded a run from the start, and the new one asserts that this still fails. `verify --from` is well tested, with a case that must fail. So migrate-1 is a documented limit with a way around it, and no fix. |
| jobs-25 ends with `JobRestoreTest`'s merge | Sound | It demands the exact counts and timers. No node runs the merged state. |
| Three refusals of `FlowTest.whatWouldLoseStateIsExplained` | As strict, under a new rule | `UpgradeTest` demands the exact output after a moved operator, another sink and a new stage. The new rule was too wide for [joins with a keyed table](successions.md), which are refused again. |
| `OneSender` and `ExchangesAreFenced` demand fences only on a writer's own topics | Sound | The layout is the one with which the simulator started that writer, and no claim of the product. |
| `SummariesAreTrue` and `Ledgers` widen older records | A new rule, but shared | They use the engine's `Widening`, which has since got `WideningTest`. |
| `SavepointsEqualReference` skips a stage that the savepoint lacks | Wider than needed | It takes the savepoint's word for which stages the job had. A stage that was left out still fails by its items, unless it has none. |
| `ForwardsHaveNoGap` uses the key codec in force | As strict | That codec comes from the reference's version. |
| The ledger topic may have more partitions than the job needs | Sound | An extension adds them before it amends the record, so one that was cut short leaves them. |

## The changes that came with slow workers

A model that wrote none of [that work](slow-workers.md) read these diffs.

| Change | Verdict | Why, and what was done |
|---|---|---|
| Seeds that leave 19 when divided by 20 drew slow faults in place of most others, if they had standbys | **Weaker, tightened** | Those are the seeds that run five times as long, so almost no long run with standbys had mixed faults any more. Such a seed now runs as before, and once more with slow workers. |
| `StepsAccountForReleases` excuses a demoted worker | **Wider than needed, tightened** | One demotion excused that worker for the whole run. An assignment is now excused only while the demotion lasts, or earlier in the same term, since the two records can land in either order. |
| `Progress` does not count a demoted worker's pins | Wider than needed, tightened | It left out an owner's pin too, which allowed one standby too many. Only followers are left out now. |
| `StraysTest` reads the lag from the latency samples | Weaker, tightened | Nothing demanded any more that `status` shows held events. It must now list the wait as a problem. |
| `all-faults.py` calls a job settled by its workers' lag | **Weaker without a change, tightened** | That lag no longer includes waits for others. The script now demands a small whole lag too. |
| `StatusViewsTest` and `AggregatorTest` | As strict | They demand the same number and the same text. `DemotionTest` follows the text into `status`. |
| `TakeoverTest`'s thread that keeps coming back | As strict, under a new rule | The old case remains where no other worker may have the bins. It now also demands that the worker had bins to lose. |
| `StarvedWorkersTest` forces an eviction | Sound, but narrower | Its own assertion showed that nobody was evicted any more. It still demands even shares, but after the eviction of only one worker. |
| `StandbysTest` and `SpareTimeTest` | As strict, under a new rule | They demand that no standby is dropped, and the same tolerance around the new share. The case of a full disk is unchanged. |
| `ArchitectureTest` lets placement use cluster and context | Looser, but sound | Neither uses placement, so there is no cycle. |
| `Verdict` excuses releases in a demotion | Too wide | See below. |

### The checks that were still weaker

Another reader, who had written none of these changes, went through them.

| Check | What was wrong | Now |
|---|---|---|
| `Verdict` in a demotion | A demotion lasts a minute or more, and excused every release by that worker, to anyone. `run.py` had no excuse. | The leader logs each handover. A line excuses one release of each bin that it names, between the two workers that it names, with a cut at most 500 ms after the line. A cut has no lower bound, since a slow worker's time lags. Both scripts use this rule. |
| `CombinerTest`'s report of a wrong merge | Nothing. The old test forged a `ProvenMerge` by a cast, which no longer compiles. A sender now calls no merge but the engine's, so there is nothing to report. | The other half of the claim, that a wrong merge is not used, has its case back. `MeasuresTest` holds the engine's merges against `BigInteger`. |
| `ArchitectureTest` | All of `placement` and `losses` could use two more parts each, for the sake of three classes. | Demotion is a part of its own, and the row of `placement` is as it was. That of `losses` adds three classes by name. |
| `SecuredClusterTest` | It allowed any number of labels. | It allows two again. A stage's number and its topic count as one, and must have exactly those names. |
| `ReshapingTest.theJobsRecordGoesBackWithIt` | Unlike its neighbours, it accepted a job that was left with problems. The added upgrade is needed, since the other shape has no sink to read. | It demands that there are none. |
| `StateKeeper` gives up a bridge's lane | The change is sound: it needs a loss in both the lane and the bridged topic, and no invariant excuses a record for it. But the name of a partition matched anywhere in a refusal, and as a prefix too. | Only the names after `--give-up` count. |
| `bridges/size-limit.sh` replaces the script of connectors-4 | It makes another claim. The old script demands that a record of 5 MB counts, which it still does not. So this is a stated limit, and no fix. | It is stricter in all else: the exact limit, one reject that leads to each whole original, a replay and `verify`. |

`all-faults.py --aim demoted` (seed 96001) and `run.py` (96002) pass. Neither needed the excuse: all five slow workers were evicted or killed before they released anything.
So we replaced a step of the first record by a handover. It passed at 500 ms, and failed at 501 ms, with another sender, with another receiver and with other bins.

## Whole records and tiered storage

A reader who had written none of these changes went through them.

| Change | Verdict | Why, and what was done |
|---|---|---|
| `whole-records/run kills` got a compaction lag of 60 s after it had failed with 20 s | The test was wrong, but half of it was dropped | It demanded exactly-once output after a stop beyond the lag, where the manual promises a halt. Whether the restart takes that long is chance: our one run with 20 s passed. The new scene `overdue` keeps the 20 s, stays down for longer, and demands the halt, its message and right tables after `accept-loss`. |
| `outage` runs `verify` earlier | As strict | `verify` declines by design after an expiry, so the old scene could never pass. The outside model still judges the end. |
| A compacted sink's missing landmark was excused at any age | **It hid real losses, and is changed** | A power cut just after a roll leaves a hole and keeps the log's end and epoch. A plain sink reports that. A compacted one did not, and its keys could keep old values for good. The leader now excuses only a landmark that is older than the topic's lag or `input-retention` (`HoleAtEndTest`). `verify` excused any for longer, and now has the same rule (`LossCheckTest`). It also excused a gap among young records, if their keys had later ones (`CompactionTest`). |
| `services/tiered-history.py` declares its bridge's time | As strict | It declares what an old bridge had. The scene is otherwise the same, and its rig differs only in how it finds the release and keeps files. We compared the texts, and did not run it. |

## The scheduler, the beat and the move budget

A reader who had written none of these went by their diffs.

| Check | Verdict |
|---|---|
| `StrideTest` | **Weaker, and restored.** Nothing checked that a backlog reports its frontiers. `BacklogReportsTest` does, with a whole worker, and fails if the interval is lengthened. |
| `SpareTimeTest` | **Weaker, and restored.** The shares are held more tightly, but the limit of 0.2 ms on a standby's slice was gone. The new case fails at 0.4 ms. |
| `BulkSchedulerTest` | **Weaker, and restored.** Eight tasks with equal parts had become two, within a fifth. There are eight again, within 1%. |
| `FollowerPaceTest` | The pace is gone on purpose. Its limits on the time to catch up have no successor, but a follower's slice and its tenth are checked. |
| The beat's changes | No check was dropped. `FetchedRecordsTest` now covers every codec. |
| `CopySpacerTest` | Its successors have exact counts for the new rule. |
| `PacerTest` | **The rule is weaker on purpose.** Three cases run for fewer seconds, since latency that lasts at the slowest pace now becomes usual. Both sides of that have a case, and lasting lag still holds the pace down. |
| `StandbysTest`'s drain | **The rule is weaker on purpose.** The old limit holds in the first second and while latency suffers, when the drain may take 20 s and not 12. Otherwise it must end in 5 s. |
| `ReliefTest` | As strict, for a new rule: an overloaded worker gets no step, and then exactly one at a time. |
| `upgrades/scene.py` | As strict. It repeats its questions, and never its check. |
| `OwnJobTest` | No assertion changed. Its producer had one request in flight for a while, and has the default again. The test itself adds a partition to a bridged topic, and now waits for that partition's leader before it sends there. |
| `DemotionTest`, `SharedTablesTest` | As strict. Each demands exactly one problem, which names the coordinator that it killed. |

We suspected that a reading which is a second old would teach the budget its own harm. With harm above an eighth of full speed, it did not: the pace settled between 6% and 21%.
By the code, harm that begins just above the slowest pace could still be learned so. We did not run that case.

## Annexes, and losses around a resize

A model that had written none of these changes went by their diffs.

| Check | Verdict |
|---|---|
| `Verdict` gives a new layout the keyless rejects of the millisecond before its time | As strict. Such a reject must have ordinal 0 or follow that layout's output. Each record still belongs to one layout, and is compared with the model. |
| `Verdict` lets misplaced records count while a source has more lanes than partitions | As strict, under a new rule. It demands the count then, and the reject at all other times. It also fails if any partition was added. |
| `RenumberedBatchTest`'s expected failure for lanes-1 | **Another claim.** It now asserts Kafka's fault. Tidewater's part was to add partitions under running producers, and `JobRestoreTest`, the simulator and the outside check each fail if it does. |
| `Restoring`'s producers no longer move to added partitions after a resize | As strict, under that rule. A restore still meets partitions that the operator has added, and chains are new. |
| `all-faults.py` cancels a resize that is late | As strict. The run still fails. |
| `ClockSetBackTest` | Unchanged. It was an expected failure for clocks-3, which has since been fixed. |
| The tests of helm-2 and stern-1, and `NexmarkJobTest` | Stricter. They demand the exact problem and its end, one more case, and the number of auctions. |
| `ArchitectureTest` lets resizing use losses | Looser by that one dependency. |

That reader also played 106 further scenes with `ResizeLossScene`, on the fix of [splice-2](bugs/splice-2.md). They had kills around the acceptance, two parts lost at once, or a second loss that could reach back before the first. All passed.
The scene does not judge what an acceptance gives up, so this says nothing about [splice-4](bugs/splice-4.md).

Three checks changed after that.

| Check | Verdict |
|---|---|
| `verify` asks for no copy that a resize's savepoint holds | Sound, though it followed a failure. It passes over copies only up to the last one that the savepoint has from that partition. `SavedCopiesTest` has two cases that must fail. |
| `OwnJobTest`'s producer has several requests in flight again | As strict. It waits for an added partition's leader, and no assertion was dropped. |
| The outside check damages a later layout's own ledgers and exchanges | Stricter. It used to take those of the former layout. |

## A key's owner that is behind, and sinks that are given up

A model that had written neither change read the code, and ran neither check.

| Check | Verdict |
|---|---|
| `SecuredClusterTest` asks for a key until it gets values | As strict about the answer: every reply must name `worker-0`, and empty values fail at once. The wait grows from 3 s to 2 minutes. Null is the documented reply when the owner has not caught up in 3 s, and a worker itself sends it only if it has no copy of the bin. No wrong answer is hidden, but the failures' traces do not say which case occurred. |
| `going-back/resized` excuses answers to lost input in announced spans | **Looser, by one effect of [splice-4](bugs/splice-4.md).** It excuses only lost input, in the named sink and span, and only from "answered, but not in the state". It prints their number as "unfit", so a pass with any of those shows it. That bug is fixed since, and the excuse now serves only `--keep-state`. It trusts the command's spans, and checks neither their width nor that `--give-up` named the sink. |

## The fixes after 0.5.0

A model that had written none of these changes read every changed line of the existing tests, the simulator, the reference and the experiments.

| Check | Verdict |
|---|---|
| `SharedValueTest` | Was looser, and is mended. It listed three sets of rules and took turns between two, so no reader changed a value under the newest. |
| `GeneratedClassesTest` | Was looser, and is mended. It believed any refusal for a hidden field. It now looks for that field itself. |
| The simulator's `Standing` | Was looser, and is mended. Any record without a count stood. That fails again if its layout has any counts in that sink. |
| `GapAccepter` | Was looser, since it also accepted gaps that did not exist. It now fails if the topic lacks nothing. It does not check a gap's offsets, but `ForwardsHaveNoGap` still demands a bridge's copy of every record that is left. |
| `brokers/first-batch` | **Looser after a failure.** It allows two errors of the client, and could pass with nothing confirmed. It now demands half. One run confirmed 5,267 of 5,760. Each confirmed record must still be logged once. |
| `WholeRun`'s draw | **Narrowed after failures, and partly still so.** It leaves out clocks that are wrong by under 6 s (whole-1), and losses after a final savepoint's time (whole-2 and whole-3). Those three are fixed, and each has only its case in `WholeRunTest`. Losses before the first restore point (leads-13) are [drawn again](#the-checks-that-were-weakened-before-050), which found two more bugs. |
| `resizes/run`, scene `meddled` | Its final check is the same. It found [lanes-3](bugs/lanes-3.md). For a while it also expected `up` to succeed for the halted job, and again demands a failure that names the partitions. |
| `going-back/resized` | Stricter about gaps and going back. **Looser** in that a record stands if its bin has no count. |
| `SavepointsEqualReference`, `TestedSource` | Less independent, since they take a waiting record's time from the engine's own functions. |
| `verify`, on the times of a keyed table's changes | Looser, under a new rule. It allows a range where a change may have waited for an earlier one. |
| The reference's `LaneStamps`, `LaterStages`, `SourceLane` and `Step`; `OverruledStampTest` | As strict, under the new rules. `WrongClockTest` checks the times apart from the reference. |
| The simulator's `GoldenTest` | As strict. It has the same vectors, seeds and faults, and keeps the old set-up under rules 5. |
| `StraysTest` | As strict. An open transaction holds the lane, which a slow clock no longer does. |
| `InheritedSinksTest` | As strict. Two cases drop the former layout's points to reach the same assertions, and a new one undoes the resize. |
| `ClockSetBackTest`, `restarts-and-queues.py` | As strict, for the new clock. The test reads Kafka's own, and allows 40 ms where it allowed a minute. `ClockStepTest` went with the restarts that it tested. |
| `TotalsJob`, `MeasuresTest` | As strict. The job keeps the same low 64 bits, and the test demands the exact sum. |
| `JobRestoreTest` | One refusal is gone, since a lost restore is now regained. `aRestoreThatKafkaHasLostIsRegainedFromTheStore` demands that. |
| `JsonExactlyTest`, `JsonFieldsTest`, `SharedTableTest`, `FerryTest`, `BridgeLaneTest`, `early-skip-silent.sh`, `skips-unnamed.sh` | As strict. They expected behaviour that was a bug, and demand the new one as exactly. |
| `OfflineTranslatorTest`, `Restoring`, `ResizeLossTest`, `SharedPoolTest`, `ArchitectureTest` | Stricter. |
| `ChangeOfLeaderTest`, `DamagedLogTest`, `ClockScene`, `sim/mutations`, and experiments that add `--move-keys` | As strict. They follow the code. |
| The outside script of [leads-10](bugs/leads-10.md) | As strict. It only adds `--move-keys`. Without that, it found 6 of 1,764 records rejected twice on 0.5.0. With it and the fix, each of 2,111 was rejected once. `SameKafkaTest.aBridgeDoesNotRepeatWhatTheSourceHasRejected` stands for it. |

## The later fixes for 0.6.0, from 03ae479e to 34e599a2

A model that had written none of these changes read every changed line of the existing tests, the simulator, the reference, `verify` and the experiments. It did not read the cases that were only added.

### Looser without need, and mended

| Check | What had been lost | Now |
|---|---|---|
| `verify` (`Rollbacks`) | Offsets that were listed as `repeated` also excused a wrong or surplus record. | They excuse only an equal record. `AfterLossTest` has three cases that must fail. |
| `verify` (`ForwardCheck`), `ForwardsHaveNoGap` | Any copy with a change's place skipped the check of its headers, in any topic. `verify` did not look at the place. | Only a keyed table's copy may have one, with its original's partition, offset and timestamp. |
| `verify` (`TableRowsCheck`) | A key with a change that might have overtaken another could have any row. | It must have its due row, or that of such a change. |
| `OneAnswerStands` | It allowed any listed repeat. | An earlier output of the key must lie between the two. That also covers `KeptStateCounts`, which judges the same runs. |
| `Traffic.malformed`, for seed 7104799 | The change was needed, but it asked the product which noise looks like a copy. A product that took too much for one would have changed its own test. | It goes by the bytes. The seed passes. |
| `brokers/refused-batch` | It no longer looked at any record's error. | With that check back it failed twice in two runs. Only the transaction that meets the gap is now excused, whose records [time out on a stock Kafka too](bugs/vault-2.md). It passes. |
| tide-3's case in `WrongClockTest` | It had gained a pause of 10 s before the start. | It passes without. It judges the times only after the clock is set right, but demands every answer and no error, which is stricter. |
| `KeyedTableTest.anUpgradeLeavesNoJoinWithoutItsRows` | The refusal of `all/row` was gone. | It is back, with its new message. |
| `TablesAfterLeapTest` | Two leaps of a day were dropped. | They are back, and pass. |
| `whole-records/run kills` | Nothing, but it had not been run, and met a new refusal before the one that it demands. | It demands both, so `--move-keys` cannot move a compacted sink's keys. It passes. |

### Sound

| Check | Verdict |
|---|---|
| `DeposedLeaderTest`'s two cases of a silent replica | As strict about the answer, under a new rule. They demand progress only once Kafka unlists the broker. The wait until then has its own cases, and is an expected failure for ends-2. |
| `brokers/bad-batch` | It was made gentler after a failure, and is now stricter than at first: the job meets the batch, and no worker is restarted. |
| `SequenceGapsTest` | Another claim, and a sound one. A broker that reported a gap at once could not know that it will stay. The test demands the exact answer at each step. |
| `SmallHistoriesTest`, `SurvivorsCount`, `OutputGoesOn`, `going-back/model.py` | As strict, under a new rule. A repeat passes only behind an earlier output of its key. The first and the last now demand the order too. |
| `AbandonedOutputTest`, `AcceptedLossTest`, `WholeRecordsTest`, `OutputInDoubtTest`, `LostReplacementTest` | As strict. They demand the exact records. |
| `SalvageTest` | As strict. Its two histories leave the same records, so no count could be right for both unasked. It demands the refusal, and then each count. |
| `GrownSourceTest`, seed 2 | As strict. The refusal is gone on purpose, and a new case demands right output in its place. |
| ends-2's case in `BrokerTroubleTest`, vault-3's in `KeyInspectorTest` | Stricter. The first one's stub reports what a real worker does. The second could pass with no answer, and now demands one. |
| `KeysOfTablesTest` | As strict. Its keys differ by a property, and a new case covers those that differ by spaces. |
| `JobTracesTest` | Stricter about the text, but it calls the job's class by hand, where the old case used the engine's two paths. |
| `ReliefTest`, `FinishedRun` | As strict. They follow spare forwarders and rules 6. The same change of rules caused [reading-1](bugs/reading-1.md), which neither could show. |
| `JobRestoreTest.tablesKeepTheirRowsInOtherTopics` | Stricter by one assertion. The attempt that failed it was not merged. |
| `going-back/compacted`, `store-power-cut.sh`, `whole-records/run` | As strict. They need input and points to go soon, which now takes `restore-point-reach=0s`. The second passes. |
| `SavepointsEqualReference`, `Standing`, `WallClockTest`, `ManualsDeploymentTest`, `FirstBatchesTest`, the dashboard's tests, `sim/mutations` | Stricter, or they follow the code. |
| `InheritedSinksTest`, `KeyedTablesTest`, and the classes of open bugs that were deleted | Their cases have moved. The one about an earlier release's change became a unit test, `LatestRowsTest`. |
| `ReportedLatencyTest`'s case of dashboard-13 | The old test was wrong. We ran it again: its event was answered in 35 ms. The new one shows the delay in the sink, and has an upper limit too. |
| The cases of squall-5, witness-5 and J-23 | Stricter. That of witness-5 now undoes the restore first, and the loss for which that is no way out is an expected failure. |
| `BackendTest`, `SharedPoolTest`, `LatencyInMovesTest`, `StandbysTest`, `HoleTest`, `StaleDecisionsTest`, `TwoDelaysTest` | As strict. Only their helpers changed. |
| `resizes/run`, scene `meddled` | Stricter. `up` must fail, and name the partitions. |
| `OwnJobTest` waits for a source's added partition before `verify` | The assertion is the same, and the wait only makes sure that the fault has begun. That a broker had not yet heard of the partition explains the one failure, but was not shown. |

### Still looser

| Check | In what |
|---|---|
| `GuardTest`'s case of K1-19 | **Another claim.** It demanded that a call is stopped with no watchdog, and would still fail. `CrashTest` demands only the report, but with a heap that is really full. The worker still ends. |
| `MigratedPastTest`, now in `SavedStartTest` | **Another claim.** `verify` does not pass a migrated job's right output, but says that it cannot judge. It says the same of a wrong value there. |
| `verify` (`StandingOutput`) | It allows a listed repeat behind an earlier ordinal of its bin, and not only of its key. It does not demand each key's order after a loss. |
| `experiments/going-back/run.py` | It allows any listed repeat, and has not been run since. `going-back/model.py` has the exact rule. |
| `verify`'s doubts | After `set-time-back` any finding, even a doubled record, gives "cannot judge". It used to decline such a job unseen. So does a difference if an input was skipped during the check. Neither passes. |
| `MemberTest` | Two writers on one thread are reported only if they overlap by more than 2 s, which is a new rule. |
| `HoleAtEndTest` | Its client now appends first, and so knows the brokers' time. `BrokerClockTest` has the case of one that does not. |
| The simulator's `GoldenTest` | It holds the job's format, since one seed failed when rules 6 began amid its input. That is sound, as a vector fixes one set of rules. But no vector crosses their start, and we did not run that seed as it was. |
| The simulator's `Setup` | Seeds keep their workloads by a reach of 0, so none runs with the default reach of restore points. |

## The checks that were weakened before 0.5.0

| Id | Check | What was done |
|---|---|---|
| J-43 | `geofences.sh` | It was run once, and passes: 2,787 top tens, 362,633 trips and all alerts were right, and so was `verify`. |
| J-44 | `ResizeLossScene` skipped sinks that were given up | **Tightened.** Input from after the last acceptance must count once there, and have one standing answer. That passes. Earlier input is still not judged. |
| J-44 | `OutputGoesOn` was left out after two accidents | Put back as it was, it failed in 16 of 80 seeds, since it knows only the first accident. **Tightened** instead: every run that keeps state demands one output for each input after its last acceptance. 84 loss seeds pass. |
| J-44 | `OneAnswerStands`, and the spans in `going-back/resized` | **Still looser.** The first excuses only inputs that it works out itself, which is as the manual says. Nothing checks the width of the spans. |
| J-45 | Kept state | **Still so.** `WholeRun` has windows, timers and totals, but always goes back. The real scenes still need `standbys=0`. |
| J-46 | The outside checker | **Still loose** about moves. Its change in 0682250f is sound: it compared the generations of different layouts' bins. |
| J-47 | Code that is shared with the engine | **Still so.** Only `WholeRun`'s model and the outside scripts work out the right output apart from it. |
| J-48 | What the simulator leaves out | **Still so,** and a corrupt file is still never one that was copied. Whether seeds 436113 and 4000788 reach their faults was not checked. |
| J-49 | Five rules without a test | **Still so.** We found no test for any of them. |
| J-50 | Expected failures that were turned round | K2-9, K1-37 and K1-12 are in the known issues again. The others **still assert another claim,** as the rows above say. To put them back would demand what [the fault model](fault-model.md) rules out, or lift a stated limit. |
| J-51 | Gentler workloads | `overdue` makes up for the lag in `whole-records`, and J-17 has an expected failure for the idempotent producer. `relay`, `OwnJobTest`, the wipe in `all-faults.py`, `SecuredClusterTest`, `PacerTest`, `StandbysTest` and `StarvedWorkersTest` are **still looser,** and were not put back. |
| J-52 | `Restoring`'s slower input | **Put back, and it failed** in 4 of 60 seeds. That was [reading-1](bugs/reading-1.md), which is fixed. It still runs in one seed of 50, but as many run it with resizes. |
| J-52 | Seed 71 in `RestoringTest` | It is back, and passes. |
| J-52 | Seed 6274 in `SavepointsTest` | It keeps every invariant, but saves no item any more, so it stays out. |
| J-52 | Checkpoints every 300 s in `ResizeLossTest` | **Put back, and it failed.** The wait is [an expected failure](bugs/J-52.md) now, and the other cases keep 30 s. |

We also let `WholeRun` draw the four events that it leaves out, and 10 of 40 seeds failed. In five, the scene waited in vain for something to lose.
One had wrong output ([reading-2](bugs/reading-2.md)), and four were refused ([reading-3](bugs/reading-3.md)). Both are fixed, and seeds now draw losses that reach the job's start. The other three events stay out.

## The last changes for 0.6.0, from 34e599a2 on

A model that had written none of these changes read every changed line of the tests, the simulator and the experiments.

| Change | Verdict |
|---|---|
| `CompactedHoleTest` went with the fix that was [undone](bugs/undo-1.md) | Sound. Its expected failure for J-2 moved to `InheritedSinksTest` with the same assertion, which any fix of the deleted case needs too. The class has since come back with a new fix. It has all of its former cases, and one more against false alarms. |
| `WholeRun` draws losses that reach the job's start | Stricter. No event left the draw, and two cases lost only their `@KnownBug`. |
| `MixedPointsTest`'s set-up, and the helpers of `JobRestoreTest` and `OfflineTablesTest` | As strict. The steps, times and assertions are the same. |
| The fix of [reading-1](bugs/reading-1.md) | Sound, with the cost that it names. No scene held a job at the fifth rules, and one does now. The cost is real, and has an expected failure. |
| Three more conditions under promise 4 | **A weaker promise, and restored.** Windows, a bin beyond memory and a shared disk are the open bugs K2-39, K2-42 and move-1. The conditions are those of 0.5.0 again, with a link to the known issues. |
| `SavepointsEqualReference`, for [seed 5001130](bugs/seed-5001130.md) | The check was wrong, and now expects what the manual says. The reader made this change itself, and a second one found it sound. |
| `DeposedLeaderTest`'s case of tally-1 | As strict. It has the same fault and demands the same end. Only the sign for which it waits is another. |
| `StaleDecisionsTest.aDecisionFromBeforeTheLossStillHolds` | As strict. Only its name changed. |
| `going-back/leaders-clock` replaces an outside script that waited for a former layout to be deleted | Stricter. It has the same fault, names each file, demands the topics too, and fails if `verify` does. We compared the texts, and did not run it. |
| `SharedTablesTest`'s case of reading-2 | **Another claim, and a sound one.** It lost its `@KnownBug`, but the job now runs under the new release before the loss. The former history has a case of its own, which demands a wait for `accept-gap` in place of right output. It judges only the output from 10 s after that consent. |
| `HoleTest`'s case of salvage-1, and the cases of ledger-4, lanes-2, J-15 and J-52 | As strict. Each lost its `@KnownBug` and kept its steps, and those of ledger-4 and J-15 demand more. What is left of salvage-1 and J-15 has new expected failures. |
| `SimPartition` forgets hidden offsets behind a new end | Sound. A log that has gone back gives those offsets to new records, which Kafka would not hide. |
| The simulator's `Resizer` asks again after a refusal | Sound. A real coordinator's loop does the same. The refusal comes before anything is divided, and no assertion changed. |
| `UpgraderTest` | As strict, under a new rule. A report now names its writer, and the same records are demanded. |
| `TwoDelaysTest`, `old-stamp`, and the `undo` of `going-back/resized` | As strict. Only their helpers changed. |

### Tests that had not been seen to fail

Each fix was taken out, and its tests were run.

| Test | Without the fix |
|---|---|
| `OfflineTablesTest` | It fails without the later changes, without those read ahead, without the rule for leaps and without that for idle lanes. |
| `JobRestoreTest`'s four newest cases | Each fails. |
| `TableFeedTest`'s case of inflow-6, and `BinRunnerTest`'s case of many due timers | Each fails. |
| `MomentTest`'s million timers | With a linear search it had not ended after a minute. So it hangs and does not fail, since no test times anything. |
| `ChangeOrderTest` | It fails without either rule. **It missed a bridge that never tells its ferry of the new rules.** `KeyedTablesTest` has a case for that now. |
| `CompactionHoldTest` | It fails without either rule. **It missed an undone restore that hands no hold over.** `JobRestoreTest` demands that now. |
| `ClaimsUnderAclsTest` | It fails without the marker. **It missed a job's creation that leaves none,** and now creates a job. |

One gap is left. `JobRestoreTest` passes if a restore leaves out the changes that were read ahead, since only `OfflineTablesTest` has any, and that asks for them itself.

### The older checks that were still looser

| Id | Check | What was done |
|---|---|---|
| J-44 | Sinks that were given up, in `ResizeLossScene` | **Tightened.** Input that was answered before the backup must count once too, and have one standing answer. Only the input from there to the acceptance is not judged. The first form of this was wrong, as seed 47 of `ResizeLossTest` showed: a resize's successor runs behind the answers, and the three missing inputs were the first lost records of the exchange that was given up. A backup from during a resize now counts from its start, which a second reader found stricter than the scene was before either change. |
| J-44 | The spans in `going-back/resized` | **Still looser.** Nothing checks their width. |
| J-45 | Kept state | **Tightened.** `KeptTimersTest` keeps timers and windows through a loss in the source or the exchange, with and without standbys, and passes. The real scenes still need `standbys=0`. |
| J-46, J-47 | The outside checker's moves, and shared code | **Still so.** There is no stricter form to put back. |
| J-48 | Seed 436113 | **It no longer reaches its fault,** since it passes without its fix. Seed 4000788 was not tried, since `RollbackTest` sets its loss up by hand. |
| J-48 | A corrupt file is never one that was copied | **Still so.** The first 300 seeds pass without that exception. But we did not see that any of them met such a file, and the limit behind it stands, so other seeds could fail. |
| J-49 | A restored lane's waiting records | **Tested.** `RestoredAgendasTest` fails without that rule. |
| J-49 | The spare ledger records, the proven end in `Histories`, the report of a trimmed seed, and torn blocks | **Still untested.** |
| J-50 | Expected failures that were turned round | K1-37, K2-9 and migrate-1 (as B-12) have expected failures again. The others were **not put back.** They demand what [the fault model](fault-model.md) rules out or lift a stated limit, and K1-12's job breaks a rule of the manual. |
| J-51 | `StandbysTest` | **Put back:** the drain ends in 12 s, and standbys follow in 10 s. Without standbys, 10 s still fails. That case now has 12 s where it had 20. |
| J-51 | `StarvedWorkersTest` | **Tightened.** Its first form fails only because nobody is evicted. A second case cuts off three workers, and demands even shares after at least two evictions. |
| J-51 | `PacerTest` | Its mechanism is gone. |
| J-51 | `SecuredClusterTest`, `OwnJobTest`, `relay`, and the wipe in `all-faults.py` | **Still looser,** and not run. The first two would race with a real cluster, and fail now and then. |

## The outside check of all faults, for 0.6.0

`all-faults.py` had not run since 0.5.0. Four seeds failed at e024d987, and a model that had written none of the engine judged them by the manual and the clients' true clock. The checker was wrong each time.

| Seeds | What showed | Cause | What replaces it |
|---|---|---|---|
| 99004, 97001 | The run could not be made. | The script walked through a broker's folders while a restore deleted topics. | It lists only the folders' names. |
| 99003 | 1,041 scores were repeated. | The manual now has a key's later records [follow once more](order-of-repeats.md). Each of these came after an earlier output of its key had been sent again, and `accept-loss` had listed it. | Any other repeat still fails. Standing records are now compared in the order of their offsets, where it was that of their ordinals. |
| 99003, 99005 | 34,909 events counted at times that nothing in their lanes gave. | Those were corrected timestamps of a wrong broker. None was over 0.7 s before its event was sent, or over 0.2 s after it was acknowledged. | Such a time must equal a timestamp less the error that the lane records for it. It must also lie within the former 10 s of the true clock, now on both sides. |

Seed 99003 repeated scores from before its loss because 144 surviving events counted up to 6 ms earlier in the replay, all while a broker's clock was eight days behind.
After a loss of input, a lane passes over its former copies, so their corrected timestamps no longer move its time. We read that in the code, and did not reproduce it apart.
The former answers were listed as abandoned, and the standing ones equal the model's.

The checker also lacked the header's incarnation, the counts' `abandoned` lists, and a resize that a loss undoes. It has them now, and `DoctorVerdict` plants eight more faults.
The script seldom reaches such an undoing, so we tried that part once with a copy of the script that took its backup before the resize.
That run showed that a loss of input alone also repeats some records for their keys' order. `accept-loss` lists those as abandoned, which they are by the manual's rule.

Seed 99103, with `java` and `--life lanes restore`, then showed misplaced records that were rejected up to 0.2 s after a takeover that added lanes. [The manual](../docs/resizing.md#afterwards) allows that "just at the takeover".
**This check is now looser:** within 5 s of such a takeover, a misplaced record may have either one score or one reject. The 5 s are our reading of those words.
The checker had also dated a rejected record by its lane's previous score, and so put one on the wrong side of a restore. It now goes by the next score.

Seed 99005 also missed `RECOVERS`, since its second resize was not decided in time, on a machine with a load of 151 on 32 cores. That limit stays as it was.

## A second reading of the last changes

| Change | Verdict |
|---|---|
| `all-faults.py`: repeats, corrected times, incarnations and undone resizes | Each allowance follows the manual, is bounded by the clients' own record, and has a planted fault. The 5 s around a takeover are **looser** than the check was, and wider than the 0.2 s that were seen. |
| `life.py` reads only a takeover's times from the job's record | Sound. The former pattern also matched an empty field of a restored job, which ended the run in its set-up. |
| `FirstBatchesTest`, after the second fix of lanes-1 | A forgotten producer is now refused once. The reader found that this alone satisfied three older cases, and advised sending their later batch twice, which they now do. |
| `RenumberedBatchTest` and `ForgetfulBrokerTest`, after the same fix | Three cases need a broker to take an unknown producer's later batch, which now takes two arrivals. They send it twice, and their assertions are the same. |
| `KeptStateCounts` ([seed 6002294](bugs/seed-6002294.md)) | Sound. It exempts only an input whose original is lost and that no bin has answered. |
| The janitor in chains ([seed 6002936](bugs/seed-6002936.md)) | Sound. The check is the same, and a second job can only read what the first one's retention keeps. Those runs no longer trim these sources. |

## A second reading of the tests that changed with the relay and the lists

The reader wrote none of these changes, and read their diffs without running them.

| Change | Verdict |
|---|---|
| `SharedFilesTest` expects no second renewal only while no cell changes | **Weaker.** Its load was changed, and no test now bounds how often a standby is renewed under load. |
| `JsonValuesTest`, for crate-6 | **Weaker.** The known bug demanded that the key be read. It is still rejected, with advice that the test shows to work. |
| `OpenSendersAreAwaited` exempts relayed copies | **Looser.** It takes each for a repeat of an acknowledged record, and does not check that. `ExchangesAreFenced` has a new rule for them, and outputs are still compared. |
| `TenuresTile` exempts a tenure that was released uncompared | Looser for just the predecessors that it could not know, which is right by `ExchangeCuts.uncompared`. Times and sinks are still checked in turn, and all pairs are now compared. |
| `SchemaRegistryTest` repeats `give-up` | As strict about the ids that are given up. It no longer checks that command's text or status. |
| `FaithfulCopyTest`, for copies-1 | Stricter. It has three kinds of map at 67 capacities, and goes through the call that readers use. |
| `SortedMapTest.aTimeToLiveIsRefused` is gone | Sound. That works now, and `CollectionsTest` compares it with a model. |
| `ShownStateTest` loops in an iterator | As strict. |
| `UpgradedStateTest`, `StraysTest` and `SavepointsTest` expect JSON | As strict. |
| `RejectSorterTest` dates its positions after the loss | Stricter, by a case for one before it. |
| `CheckpointsKeepTheirFormat` and the format check of the totals are gone | Sound. They guarded nodes that can no longer run beside this release. |
| `StandbyTest` and `GrownSourceTest` follow the checkpoint of each minute | As strict. The first now bounds the interval on both sides, and the second has the same minute as before. |
| `HotWorkersTest`, `DemotionTest`, `RepeatedErrorsTest`, `KeyedTablesTest` and `WholeRunTest` | Stricter, by lower limits or by a known bug that must now pass. |
| `StandbyReloadTest` has a janitor, and `chaos` tapes all headers | Stricter. |
| `RelayTest` cuts off all coordinators, and not only the first | As strict. |
| `OwnJobTest` makes its first upgrade with `apply` | As strict. |
| `DashboardInTroubleTest` injects `resizedMs` | As strict. |
| `ArchitectureTest` lets `steering` use `view` | Looser by that one dependency, which the other deciding parts have too. |
| `MoveBudgetTest`, and seven tests that call `applyDue` | Only arguments have changed. |

### What became of the weaker ones

| Check | What was done |
|---|---|
| `SharedFilesTest` | **Its load is back,** with its former rate of checkpoints. The first form had passed by a second: it let bin 3, which has five of the eight hot keys, be renewed again just before its quiet span began. Now each bin is renewed exactly once in 30 s, and in the next 50 s only bin 3 may be, once. |
| `JsonValuesTest`, for crate-6 | **Put back** as an expected failure, with its row among the known issues. |
| `OpenSendersAreAwaited` | **Tightened.** A record that is relayed after its sender has delivered must equal one that the sender has appended itself. No fault was planted for that. |
| `Retries`, in the run with everything | **Tightened.** It no longer excuses [resend-1](bugs/resend-1.md). |
| `CopiesAreExact` no longer sorts the staged records by incarnation | Sound, by a reader who did not write it. It now demands the log's order, which is the right one after an undone resize. Its test for a subsequence is the same. If a restore moves a key to a staged partition with a lower number, it would raise a false alarm. |

## A second reading of the tests that changed with hedges, strands and erasures

The reader wrote none of these changes, and read their diffs without running them.

| Change | Verdict |
|---|---|
| `PlannerTest` follows [few readers](few-readers.md) | **Weaker, on purpose.** A light cluster may stay at 1.27 times its mean, and not 1.12, and a busy standby may take a quarter more. The bounds on a host's lanes had been dropped, and are back. |
| `HandoffRecords` and `verify` date a handoff behind the gate | **Looser, as the new rule is.** `verify` takes any time from the lane's frontier to its stamp for a handoff at once. A planned time must still match exactly, and outputs are compared as before. |
| `Scenario` gave seed 199 longer to settle | **Weaker, and it hid a fault:** standbys hedged for a backlog. Its author found that, and took the change back. |
| `SlowWorkerTest` | It had taken the standbys from its older cases. They are back, and the former known bug must now pass, so it is stricter. |
| `SharedFilesTest` has its load back | Stricter than its last form. It allows one more renewal of the hottest bin than its first, and has other checkpoints. |
| The simulator's invariants count by strand | The same without strands. With them, no invariant orders the output of two strands, which is what strands give up. |
| `PlacementTest` | As strict. Seven brokers cannot lead equal shares, and differ by at most one lane. |
| `Accident` does not always take back the callers' progress | Sound. That topic mends itself, and still goes back at random. |
| `OperatorsTest` expects five items and not seven | Stricter. |
| `SchemaRegistryTest`, `OpenSendersAreAwaited`, `JsonValuesTest` and `Retries` | Strict again, or stricter. |
| `SlowFollowersTest`, `LostSummariesTest`, `LaterPlanTest` and `GrowingCostsTest` | Stricter, by a time-out that can no longer help, or by a known bug that must now pass. |
| `BackgroundVersionsTest`, `CrashTest`, `HarnessesTest`, `SlowSalvageTest` and `RightOutput` | As strict. |
| `testing/run` gives six modules only the first compiler, and runs fewer at once | Every test still runs. Those modules no longer meet the optimising compiler or as much contention, but for `HarnessesTest`. |
| `ArchitectureTest` lists the package `hedge` | As strict. |
| `EvacuationTest` sets its first trio apart by hand, since small clusters no longer are | By a further reader: the same assertions, but **it no longer covered the layout of 6 to 17 brokers,** where lanes were shared 40 to 20. That is fixed, and has a case of its own. |
| `HotWorkersTest` lets a hot worker keep one of its eight unpinned bins | By a further reader: **weaker by that bin,** which weighs 1.5% of a thread, where no plan is made for under 5%. It is stricter on which bins move. |
