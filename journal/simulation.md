# Testing the protocol by simulation

**Problem.** A move or takeover can go wrong in a window of microseconds, and a fault on real processes takes seconds
to inject and cannot be replayed. So the production `Worker` and `Coordinator` also run on one thread in a seeded
world. [The manual](../docs/internals/simulation.md) says what that world does and what is checked.

## Choices (reasoning)

- **The reference runs alongside**, fed by each append. A wrong output fails the run at the event that sends it, so
  the end of the story is the bug.
- **Threads sleep as long as they ask to.** Calling them on a fixed tick would be simpler, but would hide a lost wake-up.
- **Faults follow the ledger.** Random moments rarely fall inside a handoff, so each valid record may also set one off,
  aimed at a holder of the bin or at the leader.
- **Both a model of state and the real backend.** The model has cold reads and a file for each bin and checkpoint, so
  a file collected early shows at once. The real one checks that both sides read the interface alike.
- **No unreplicated tail in the log.** To a client, an append that a failover undoes is one that never arrived.

## Seeds run

At `ccfb1c3`, seeds 0 to 99,999 all passed: 1,485,415 faults, 812,481 handoffs, 789,515 scans after a fence, 8,020,950
checkpoints and 35,330,532 outputs checked, at 48 ms of CPU a seed. Final errors and the harsher hibernation
described below came afterwards; the 378 seeds below 6,000 that have them passed.

At `cebfc3d`, with those faults, upgrades and all the work on speed, the same 100,000 seeds passed again: 1,543,424
faults, 812,005 handoffs, 858,786 scans and 36,792,404 outputs.

At `6992d8d`, one of the 60,000 seeds from 7,000,000 failed; it is the first bug below. At `a3c47f6`, with the changes
under [What it could not reach](#what-it-could-not-reach), the 40,000 from 10,000,000 passed: 726,494 faults, 383,506
handoffs, 466,523 scans and 23,902,345 outputs.

At `bde1a08`, with a slow disk and the checks on cuts and frontiers, 23,999 of the 24,000 seeds from 30,010,000 passed: 457,848
faults, 238,242 handoffs, 268,279 scans and 14,170,595 outputs. Seed 30010359 was a false alarm. `StepsAccountForReleases` gave a release
to a step that had lost its destination, although the step that made it was there, with a later cut. It then had none left for a
later release. It now tries that step first.

## Bugs found

| Bug | How it showed | Fix |
|---|---|---|
| **A copy of a handoff record could lose output.** A handoff "at once" takes its time from where its record lands, so a copy moved the end later. Output between the two ends had been left to the successor, but the cut counted it as sent. The first release has this fault. | Seed 7045613, alone among 60,000. Another producer has to copy the record before the bins stop, with an event between the two. | The first record sets the time, and a tenure's end never moves. |
| **A successor could bury the last good checkpoint.** It published before it had copied its files. If one was corrupt, the current and previous checkpoints both named it, and the bin was lost. | Seeds 7674 and 25081, of about 25,000. It takes a corrupt file, a takeover and a copy that is slower than a checkpoint. | A bin is captured only when all its files are local, and so checked. The price: after a takeover, a bin has no new checkpoint until its copy ends. |
| A checkpoint that failed because one of its bins was damaged stopped the whole writer. | 4 of the first 200 seeds. | The attempt is dropped, and the bin is loaded again. |
| Every move of a bridge counted as a handoff that fell back, since a bridge's lane takes no handoff record. | 4 of the first 200 seeds. | Its one bin's own time is the agreed time. |
| The engine forwarded a misplaced record whose key does not decode, and the reference rejected it in place, so the two rejects had different lanes and times. | The golden vectors. | The engine rejects it in place too. |

No other seed gave a lost, wrong, doubled or reordered output.

**A wrong guess.** The buried checkpoint was suspected from reading the code, and then dismissed when 12,000 seeds passed: the
newest file is copied first, so the damage nearly always shows in time. It took runs with checkpoints back to back.

**A limit found.** A corrupt file is also inherited when a living worker has a good copy and builds on it (seed 3131 of
an early version). Keeping the previous checkpoint does not help, since incremental checkpoints share files. Only
reading the store back, or writing the file again, would. The fault now spares files that another worker has copied,
and the manual states the limit.

**False alarms.** The model's collector took a manifest that was already deleted to name no files, which let a
coordinator that woke with an old view delete live ones. The real collector deletes nothing then, and that refusal is
needed for safety. An operator named two times for one bin in the wrong order, which no engine could keep.

## What it could not reach

| Hole | Change | Result |
|---|---|---|
| A copied record was picked from a lane's whole past, so it hardly ever fell within the handoff that it began. | Tidewater's own records are also copied within 100 ms. | Without the fix, seed 125 failed, and seed 3826 once the job below had changed. That is still rare, so the rule has a test of its own. |
| With at most 30 keys, a bin hardly ever had the 64 timers of one time that are indexed by key, or the 512 that are sorted in steps. | `sim/shrink` lowers such thresholds to two or three, and makes keys collide in the index. A few seeds have 300 keys. | No fault in 28,000 seeds, of which 8,000 had 300 keys in two runs of five. |
| Timers fed every exchange of the order job, so no frontier of its ran ahead of them. | It has an exchange that no timer feeds. | We had hoped that this would catch a frontier past a handoff. It did not, in 3,000 seeds, nor in 1,500 with low thresholds and many keys. |
| A frontier past a handoff showed only if a record fell in the gap, and the leader acted before the successor sent it. | `FrontiersStopAtHandoffs` checks each report against the lane's handoff records. | Still none of 3,000 seeds. A bin's due timers were nearly always fired within one cycle. |
| So events passed timers only for microseconds. | A slow disk, in about one seed in six. At first it made 30% of reads cold. Now a cell goes cold after 180 ms without use, so timers wait while busy keys' events go on. | Without the fix, seed 1112 failed, and with the second form seed 167. A late release with passed timers is reached too, but only by seed 3512. |

`FrontiersStopAtHandoffs` gave one false alarm, seed 1776. It held every writer's reports to the owner's handoff, but a fenced
writer that has not heard of it yet still sends all that it reports.

## Does it notice a missing rule?

`sim/mutate` removed 39 rules, one at a time, with up to 2,000 seeds each (10,000 for the rule on checked files and
the rule on bases). It caught 33. Seed numbers shift as the code changes.

| Rule removed | First seed to fail | Caught by |
|---|---|---|
| Both of those | 100 | `TenuresTile` |
| Only an assignment lets an owner stop | 0 | `TenuresTile` |
| A handoff record counts only for its own generation and bins | 63 | `AgreedTimeHolds` |
| A successor waits for every earlier tenure, even one that has sent nothing | 1778 | `OneSender` |
| The successor of a fenced owner scans | 4 | `OutputHasNoGapOrRepeat` |
| A scanned cut is never below an earlier cut | 6 | `TenuresTile` |
| A scan reads to the fence, whatever end the leader reports | 64 | `OutputHasNoGapOrRepeat` |
| A scan starts at the oldest of its bins' checkpoints | 77 | `OutputHasNoGapOrRepeat` |
| A superseded successor starts, then releases | 15 | `Progress` |
| An owner releases only when all that it sent is acknowledged | 15 | `OutputHasNoGapOrRepeat` |
| A writer that meets a fence retires | 102 | `Progress` |
| A writer confirms its rights on a new connection | 14 | `TenuresTile` |
| A writer starts each generation at most once | 1840 | `OutputHasNoGapOrRepeat` |
| A released cut is never below the inherited one | 5 | `TenuresTile` |
| A follower that dropped unsent output goes back to a checkpoint | 8 | `OutputHasNoGapOrRepeat` |
| A checkpoint is published only when its files are durable | 0 | `DiskIsOnlyACache` |
| A checkpoint is published only when all output before it is acknowledged | 0 | `CheckpointsCoverTheirPast` |
| That includes exchanges and forwards | 40 | `OutputEqualsReference` |
| A bin is captured only when it has sent all that it has produced | 454 | `Progress` |
| A bin is captured only between records | 12 | `OutputHasNoGapOrRepeat` |
| A publication counts only while its tenure lasts | 29 | `Progress` |
| Pinned checkpoints are kept | 1 | `CheckpointsCoverTheirPast` |
| The checkpoint before the current one is kept | 0 | `CheckpointsCoverTheirPast` |
| A living writer's unpublished files are kept | 0 | `DiskIsOnlyACache` |
| Lanes are trimmed only to the oldest kept checkpoint | 0 | `CheckpointsCoverTheirPast` |
| A frontier is reported only when all before it is acknowledged | 0 | `OutputEqualsReference` |
| Repeated forwards are dropped | 7 | `OutputEqualsReference` |
| Repeated exchange records are dropped | 10 | `OutputEqualsReference` |
| An evicted writer is fenced at the broker | 0 | `OneSender` |
| A new leader finishes unfenced evictions | 3 | `Progress` |
| A bin whose newest tenure has been fenced is assigned again | 73 | `Progress` |
| A frontier waits until every bin is covered | 0 | `OutputEqualsReference` |
| A bin is captured only once its files have been copied and checked | 7674 | `Progress` |

Two of these survived at first, which showed holes in the simulator. A woken zombie always heard of its eviction before
it wrote, so confirming a connection never mattered; now that news is held back for a second. And a writer met a fence
only after an eviction that it would read anyway; now a sink may also refuse one unprompted. The rule on capturing
between records survived 2,000 seeds at `75dca4e`, and has been caught since the cursor was reworked.

Six were not caught. Why, by reasoning:

| Rule removed | Why no seed fails |
|---|---|
| An assignment counts only with a higher generation | A leader decides only on a ledger that it has read up to its own term, so within the newest term generations rise anyway. |
| An assignment counts only in the newest term | A deposed leader's assignment with a higher generation is an unwanted move, but a safe one. Removing both rules is caught. |
| An evicted writer cannot be assigned | The leader reads an eviction before it records the fence, and the fence ends all of that writer's tenures. |
| An evicted writer cannot release or scan | What it says is still true: it has stopped, and all that it sent is acknowledged. The fence ends the tenure either way. |
| A publication counts only with the highest sequence and offset | A writer has one checkpoint under way, the log keeps its order, and it checks the offset itself. |
| A publication counts only if its base is kept | **Not harmless, only out of reach.** A follower's pinned checkpoint must be corrupt, so that it loads one that nothing pins; that one must be collected; and then it must take over. A test of the ledger covers the rule. |

Five rules of [forecasts](forecasts.md) were removed at `02439cb`, and seeds 1 to 87 caught them all. None of 600 caught
a frontier past a handoff, which has a test of its own.

At `a3c47f6` all 69 rules were removed again, with 2,000 seeds each, and 58 were caught. The others are the six above,
the rule on checked files, the frontier past a handoff, the copied handoff record, a summary that replaces its reader's
state, and capturing a bin only when it has sent all that it has produced. That last one used to be caught and now
survives 10,000 seeds, so it got a test of its own.

Eighteen more rules were removed at `8cdf3ff`, with 1,500 seeds each. They concern late releases, exact scans, held output,
merged cursors and captures.

| Rules | Caught by |
|---|---|
| Five on what a scan counts | `CutsAreTrue`, at seeds 1 to 564 |
| A successor reads every held chunk past the cut; merged cursors keep due timers; a stopped bin is in no frontier; an early timer may set another | Seeds 4, 448, 2 and 47 |
| Three on late releases; a time that has passed ends no tenure | No seed then. Each fails a case of `LateHandoffTest`. |
| A merged cursor is in mid-record, or ahead, if either was; no capture after a detour | No seed. `DetourTest`. |
| No capture once a tenure has an end | No seed. `CheckpointerTest`. |
| Merged cursors know the versions of both | Nothing. Cursors at one offset have met the same upgrades, so it was taken off the list. |

The list then went stale unnoticed: nine entries no longer found their text, and `sim/mutate` stopped at the first. `EditsTest` now
applies every entry, though it does not compile them. The mended entries and ten new ones were run at `252a6fa`, with 400 seeds each.

| Rule removed | Caught by |
|---|---|
| Only an assignment stops an owner; a fence retires a writer; a released cut is not below the inherited one; a copied handoff record moves no end | Seeds 0, 11, 12 and 33 |
| An event passes no timer of its key; an early timer does not run again; it may set another | Seeds 52, 3 and 79 |
| A writer starts each generation at most once | Seed 1034, in a longer run |
| No capture before all is sent, or once a tenure has an end | No seed. `CheckpointerTest`. |
| A tenure sends only once its replay is compared, and not if it differs | No seed, since simulated jobs are deterministic. `ReplayCheckTest`. |
| A tenure that gives up on its check sends nothing; a bin is parked only when its output is acknowledged | Nothing at first. Each got a case in `ReplayCheckTest`. |
| A parked cut counts only after the fence | No seed. `ReplayCheckTest`, and a new case in `LaneLedgerTest`. |
| A bridge tells its rejects apart by offset | Seed 34, and `RemovedRejectsTest` |
| A scan finds that offset; a checkpoint counts the rejects that were sent | No seed. `RemovedRejectsTest`. |
| A bridge is captured only past its sent rejects; its successor counts from the current checkpoint | No seed. `RemovedRejectsTest`, but only with 300 runs in place of its 30. |

`RemovedRejectsTest` at first passed without the offsets, because its records' times told them apart. They now share one timestamp.

Two more rules have no mutation. Only a started tenure releases or publishes, because a worker has nothing to release
or capture before it starts. That no batch is skipped is the log client's rule, which `LogContract` tests.

## Sweeps after the fixes of 0.2.0

The 300 seeds of the test suite passed throughout. Longer sweeps found what they did not. None found a lost or doubled output. Seed 505303 found an input that was rejected needlessly.

| Sweep | Failed | Cause | Outcome |
|---|---|---|---|
| 16,000 seeds from 100000, shortly before 973bd40 | 100959, 106639 | A new bound on spare files dropped a last copy | Fixed in ca5f5fe |
| | 115996 | An idle bin was slow to replace a damaged checkpoint | Fixed in 0eaf144 |
| | Four of bridges | A damaged checkpoint, and retention at the topic's head | Fixed in 7e60267 |
| | 113537 | The probe of steady state began while a read of 4.5 s from a slow disk was under way | The test was wrong, and now waits for such reads |
| | 114288 | A new leader was still waiting for workers | The test was wrong, and now waits for it. We first blamed a drained worker, without looking, and loosened the count for one commit |
| 60,000 seeds from 300000, at 94cb35c | 345286 | A timer failed on a successor after an event of its key had run it on the owner. It was rejected, and the bin stopped as not deterministic | Fixed in c5afae5 |
| | 317239, 318059 | A parking writer that had been evicted waited for output that it could not send | Fixed in c5afae5 |
| | 301047, 347548 | A timer succeeded on the owner with no output, and failed on its successor after a handoff. Its reject is dated before that tenure | Fixed: the ledger keeps the time before which each bin's timers have fired |
| | 316719 | A bridged lane's time was half a second ahead of the clock, so a planned time had passed and the handoff fell back | Both were at fault. A bridged job's steps are now committed a second earlier, which is as far as its time can be ahead. At shorter notice `AgreedTimeHolds` allows a later cut, but only if the handoff record was in time by the clock and its lane had passed it |
| 40,000 seeds from 400000, at c5afae5 | 401168 | The same as 316719 | Likewise |
| | 436113 | An accepted loss took checkpoints of different times back to one offset. Whether their cursors had merged then decided which records were repeats, so a later replay differed and its bin stopped | Fixed: such a cursor merges only once the lane has moved its time on |
| 25,000 seeds from 500000, at 9572bf9 | 505303 | An event failed and waited. A replay then failed on an earlier event of its key, which was rejected. The first would now have succeeded, but was rejected too, without running again | Fixed: [a key's inputs are decided in order](bad-records.md#a-keys-inputs-are-decided-in-order) |
| | 511819 | A bin was released, and no listed step accounts for it. The [outside check](outside-check.md#failures) met the same | The check was wrong. It guessed each release's step from times, and spent a later release's step on an earlier one. It now follows the `cause` of the `Assign` that superseded the tenure |

## Sweeps for 0.3.0

The five seeds that were open above pass at be7413a with only their own fixes applied. Where a row says "poisoned", every seed that can have failing calls had them.

| Sweep | Failed | Cause | Outcome |
|---|---|---|---|
| 2,700 seeds | 2267 | A bridged record was removed after a follower had read it and before the owner did. The follower sent its reject at the start of its own tenure | The check was wrong, and now allows just that time for a record that is gone |
| 20,000 from 800000, at b3db997 | 807644, 809646, 810374, 814196 | A timer ran early, ahead of a window's row of its key, and was rejected. The row could then never be | Fixed in bdc49af |
| 12,000 from 830000, with that fix | 833838, 838863 | `SchedulesRunOnce` ran where the cluster's ledger had gone back | The check was wrong |
| 5,000 poisoned from 900000, likewise | 901059 | A follower's events passed a timer of the checkpoint's own millisecond. It rejected that timer, and the reject was dropped as already sent | Fixed in 2cdfb21 |
| | 902898, 903292 | A standby's copy waited for its paused owner's decision, and the worker's own bins on that cursor waited with it, 2 s for each such bin | Standbys have [cursors of their own](standbys.md#in-the-simulator) since 352734f. Followers for moves now [leave it at once](bad-records.md#whose-bins-wait) |
| With standbys by default | 720453 | A later stage counted one record too many. A writer had woken after 90 s and run inputs before it read its eviction, among them, we infer, one that its successor had rejected | [Exchanges are now fenced](fenced-exchanges.md) |
| 500 poisoned from 4100000 | 4100416 | The same, after the brokers had forgotten the fence | Fixed: [exchanges have a lease](fenced-exchanges.md) |
| 3,000 poisoned from 4110000, at da8a460 | 4110145 | A fenced owner's frontier passed a record that only its successor's rejection brought about | Fixed: [such reports are forgotten](fenced-exchanges.md#frontiers-are-not-always-facts) |
| 8,000 poisoned from 4130000, with that fix | 4135128 | A window's result always failed. Events of its key had passed it, and its successor took that to mean that it had run, since some version of the job had other timers. The bin waited for ever | Fixed: only a timer that can change what events read counts so |
| 10,000 poisoned from 4150000, at 4b8ba3d | 4154012, 4154525, 4158402 | A timer had run for the very event that sent a bin's last output. It failed on the successor, which looked only at earlier milliseconds, and was rejected | Fixed where that event is its bin's first of the millisecond. Otherwise the cut cannot tell it from the event at which a timer that always fails stops its bin, which is far likelier |
| 8,000 poisoned from 4180000, with that fix | None | | Six failures in the 21,500 poisoned seeds above came from four faults. Only one seed in thirteen is poisoned by itself, so such sweeps force it in `Scenario.draw` |
| 6,000 poisoned from 4190000, with standbys by default | 4195699 | A writer that joined a lane [held up its exchanges](fenced-exchanges.md), and was evicted. Each search of the exchanges also takes about 25 s there, at three records a fetch | The first is fixed. **The seed still misses the limit of 90 s.** Given longer, it settles about 145 s after its last fault, with every output right |
| 4,000 poisoned from 4230000, at 243924c | None | | |

| Rule removed | Caught by |
|---|---|
| An input is not rejected after a later one of its key | `KeysAreDecidedInOrder`, in 2 of 2,500 poisoned seeds; `DecisionOrderTest` |
| A decision has its key's later suspects run again | None of those seeds. `DecisionOrderTest` |
| Timers that feed another function are looked for | No seed. `OwnTimersTest` |
| A timer before a release has fired | None of those seeds. `RejecterTest` |
| Placement waits for writers to start again after an accepted loss | `Rewinding`, in 23 of 800 of its seeds |

## Every mutation, for 0.3.0

All 149 entries of `sim/mutations` were run with the first 1,500 seeds, 36 of them at af7a227 or just before and the rest at dcf4d93. Two no longer compiled, which had ended an earlier run a
quarter of the way through. `EditsTest` does not notice that. Those that no seed caught were then run against the other tests of `core` and `sim`.

| Caught by | Mutations |
|---|--:|
| A seed | 116 |
| Only a test of `core` | 25 |
| Only another test of `sim` | 4 |
| Nothing, until a test was added: no checkpoint before a bin's files are copied; none made rare while one is damaged | 2 |
| **Nothing:** a bridge's successor counts rejects from the current checkpoint; a timer's output has the offset of the record that made it due | 2 |

The last two were once caught, by 300 runs of `RemovedRejectsTest` and by seed 287. A rule that only a rare seed catches loses its guard whenever the draws shift, so each needs a test of its own.

## 100,000 seeds, for 0.3.0

Three seeds of 50000000 to 50099999 failed at 5b5f5c6. None lost, doubled or altered an output.

| Seed | Broke | Outcome |
|---|---|---|
| 50003681 | `AgreedTimeHolds`: of two moves of one bin at named times, the later was committed first | Fixed in f643256 |
| 50052216, 50070130 | `FirstStageWaitsForNobody`: a worker withheld an output while all others were paused | **Open.** Both runs have rejected inputs, so the probe's own input may be awaiting a decision. That was not traced |

## 100,000 seeds, for 0.4.0

Eight seeds of 4000000 to 4099999 failed at 8fb0a0f0, each with the stall of [seeds-7](bugs/seeds-7.md). None lost, doubled or altered an output.

## Runs with a loss in 0.5.0

One seed in 25, from 13 on, is a run of `Rewinding` instead. One partition or all of them go back by up to 20 s, and producers go on.
The processes live through that, or one sleeps until afterwards, or the workers die, or all do. Leaders are killed before the loss,
after it, and during its acceptance. The job counts numbered inputs, over a source, a bridge and an exchange.

Status has to name each partition, just the lanes that use them have to stop, and one command has to set them going. Bins may move and workers die during the replay, and
some runs have a second accident. `SurvivorsCount` then finds the surviving inputs in the logs alone. Their last answers have to count each key's survivors exactly, every other
answer has to be listed as abandoned, and nothing may be answered twice unless an original was lost.
`sim/run 13 1000 4 20 25` runs a thousand of these seeds alone.

Some of them keep the state instead, and so does one seed in 50, from 44 on. Those have several lanes, frequent checkpoints, and losses in sources, exchanges and bridges.
A third of them also trim input and drop restore points so soon that the backup is often older than every point.
At the end, `KeptStateCounts` asks every key of every stage which inputs it has had. Each surviving input must be there once, and so must each lost one that a checkpoint had.
Any other lost input may count once, in all stages or in none. The only exception is a record from around the loss in an exchange that the operator gave up, and the command must have had a reason to ask for that.
The consumers' rule must pick just the answers that agree with the state. After a single accident in which no output has expired, `OutputGoesOn` also demands that input since the acceptance is answered exactly once.
`sim/run 44 1000 4 20 50` runs these seeds alone.
