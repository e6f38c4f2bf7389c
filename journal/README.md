# The journal

Each entry records one decision: the problem, the options, what was measured, and what we got wrong. An entry describes the code as it was
when it was written. The [manual](../README.md#manual) describes it as it is, and [performance](../docs/performance.md) has the current figures.

A section whose title ends with "in 0.5.0" lists a mechanism's exact rules and thresholds in that release, which the manual leaves out.

The figures below are each entry's own. They come from different commits and machines, often from single runs, so compare them only within a
row. *Correctness* marks a choice that was made for right results and not for speed. Names such as P1, M1 and T1 are
[benchmark cases](../docs/measuring.md), and a *closing* is the millisecond in which all windows end.

## The design

| Decision | What won | What it gained by itself |
|---|---|---|
| [The job and the number to aim at](main-job.md) | The p99 of the fleet job's scores during a move | It sets the targets. |
| [Whether Meces or Megaphone would scale](meces-and-megaphone.md) | Megaphone's bins, with state moved before the handoff | Chosen by reading, and [measured later](move-styles.md). |
| [Who decides on a bin's owner](ledger.md) | A ledger for each lane, which everyone reads by the same rules | Correctness |
| [Exactly-once output](fenced-writer.md) | A fenced writer on our own Kafka client, with no transactions | A relay's p99 was 45 ms against 173, and a record's CPU time 385 ns against 2,610. |
| [Whom to ask before believing a partition's end](proving-an-end.md) | Every replica, of which one may be silent if it is out of sync | Correctness |
| [Passing trouble with Kafka](passing-trouble.md) | A call is given up, and its connection keeps its place | At two new connections a second, output is level after 60 s. It had not come back in 181 s. |
| [Services that are not quite Kafka](managed-services.md) | What is not offered is refused at once | Without markers, `create` takes 4 s. It had failed after 72 s. |
| [Settings and JSON as people write them](as-people-write.md) | A form with one meaning is read, and a line that would do nothing is refused | Correctness |
| [What a hole in a log means](holes.md) | A loss, except in a bridged topic | Correctness |
| [What no code can prevent](fault-model.md) | Six stated assumptions, with tests of what is still detected | Nothing: an assumption is no fix. |
| [How records reach a later stage](tcp-exchange.md) | Kafka lanes, since TCP's traffic grows with the square of the workers | A loss on four workers: an alert takes 1.7 to 2.0 times as long as a score, and with TCP 1.3 to 1.4. |
| [Records in the wrong partition](declared-partitioning.md) | A source waits for them, unless its job declares Java's partitioner | Correctness |
| [Keeping readers from each other's changes](shared-values.md) | Each class is judged once, and a value is copied only after a change | Correctness, and the fleet job's event went from 2,800 ns to 1,700. |
| [The link to the coordinators](link.md) | Netty, with one thread at each end | No rival was built. A report costs 2.8 to 4.9 µs. |
| [Where windows and joins live](operators-as-a-library.md) | In a library over keyed functions | Not measured. Fixed windows later [moved into the engine](window-tables.md). |

## Moves

| Decision | What won | What it gained by itself |
|---|---|---|
| [When a bin's state travels](move-styles.md) | Before the handoff | Moved keys' p99 was 42.5 ms, against 50.4 to 2,064. One bin at a time was better over all keys: 49 against 74. |
| [Where it is copied from](copy-source.md) | The store, and not the old owner | Nothing that the runs could show. |
| [Which bins move, and how fast](planner-and-pacing.md) | Local moves by CPU and bytes, at a pace that follows p99 | A hot spot moves about 6.5% of the bytes against 12.5%. The pacing was not measured alone. |
| [One budget for moves](move-budget.md) | Copies and handoffs pay from one budget, which follows every sink and keeps out of closings. |
| [What a move adds to latency](move-latency.md) | Paced replays, short slices, and detours round cold cells | Not measured alone. Together they halve what a move adds, and it takes half as long again. |
| [The first move](first-moves.md) | A drill at each worker's start | A first handoff loads almost no classes. Its latency is still two to three times a later one's. |
| [Bursts of small steps](small-moves.md) | A gap between steps, even at the top pace | With tight settings, p99 in moves was 1.3 to 1.7 times steady, against 2.0 to 2.5. |
| [Cost follows busy bins](busy-bins.md) | Bitmaps of changed bins, a shared replay, and longer steps | An idle writer's visits to bins in 20 s fell from 64,800 to 0 for marks and checkpoints alone. |
| [Draining 100,000 bins](moving-many-bins.md) | It ends, with followers that start right after their checkpoints. Its worst second is still far over the target. |
| [Handing over a range of bins](handing-over-ranges.md) | Packed cuts, and standbys' output is dropped before that of moving bins | A bin costs about 14 µs on either side, against 21 to 29. M3's worst second and length are still missed. |
| [A move that cannot be seen](unseen-moves.md) | Workers write their files back as they go, and a ferry's follower rehearses | The slow rebalance is traced to dirty pages, and its cure is not timed. A ferry's move gave 59 to 65 ms, against 149 to 154. |
| [Draining a tenth](draining-a-tenth.md) | Standbys with time to spare take all of a drain | Among 48 machines, half of the drained were empty in 3.8 s against 17. The last took 22 s, which misses the target. |
| [Few readers for each lane](few-readers.md) | A lane's owners stand by for each other, and plans level a lane before they give it another owner | After a drain and its return, 400 simulated workers read 402 lanes in all, against 508. Rush hours of whole lanes were worse. |
| [The leader's work](leaders-work.md) | Candidates for standbys in a list for each rack | Placing them for 2,000 workers took 25 cores, and takes 3.8 for 4,000. The aim of one is missed. |
| [What a destination can carry](capacity.md) | Following is the proof, and steps that fail it are set aside | Not timed alone. |
| [100,000 bins on a thread](many-bins.md) | Cheaper bins, and `Leeway`, a limit in time on bulk work | Not measured alone. p99 with the move fell from 79-104 ms to 46-62. [One scheduler](one-scheduler.md) replaced `Leeway`. |
| [Whose clock times the pacing](workers-clocks.md) | The brokers', from the stamps on a worker's own appends | Not measured. A slow clock had turned the pacing off. |
| [Where a step's result is kept](step-results.md) | In the lane's ledger | Correctness |
| [Plans that can be trusted](previews-and-schedules.md) | Loads averaged over time | Of 40 previews of a drain, none gave one worker 200 bins of 288, against 17. |
| [Relief of an overloaded worker](relief-and-autopilot.md) | A step commits once the destination has its files. The autopilot stays off. | A drain under overload took 12 to 13 s, where it had not ended in 300. |
| [The targets at full size, and M3's stalls](full-size.md) | Handoffs of 256 bins at a time, one scan for many steps, and a heap that grows with the bins | Not measured alone. Two changes took moved keys' longest wait from 7-16 s to 2.2, under unequal loads. |

## Latency and closings

| Decision | What won | What it gained by itself |
|---|---|---|
| [The first work on latency](latency.md) | Fewer requests, and an index of due timers | Not measured alone. L1's p99 fell from about 20 ms to 11-14. |
| [Events that meet a closing](timer-bursts.md) | They pass other keys' timers | The entry's runs were too noisy. [Later](mechanisms.md), p99 was 24 to 96 ms against 93 to 114. |
| [Windows' latency](forecasts.md) | Running timers ahead of their time | Windows' p99 fell from 124 to 82 ms. **[Removed](true-state.md#forecasts-went-too)** as unsafe. |
| [Closings that leave events alone](closings.md) | Eight changes to timers, pages and the compiler | Not measured alone. L1's p99 fell to 12-14 ms. [Three of them](mechanisms.md#decision) later showed no gain, and were deleted. |
| [Scores through a closing in P1](one-scheduler.md) | Sealed windows, and one scheduler for bulk work | Sealed windows: p99 with the move was 20 to 21 ms against 29 to 281. The scheduler gained only in the worst second. |
| [How open windows are held](window-tables.md) | As rows of tables, with no cell or timer | Windows' p99 on one worker was 261 to 352 ms, against 655 to 799. |
| [A later stage's busiest key](combining.md) | Totals by nested blocks of bins, against dense batches | With 4 million vehicles, its thread spent 8 to 11 ms on a closing against 624 to 859. P1's fleet windows came no earlier. |
| [Totals that are right under any grouping](measures.md) | Named integer measures that the engine stores, against a job's own record or codec | The fleet job sends totals again, with the same outputs and stored windows. |
| [What a closing waits for](closing-in-one-loop.md) | One step for a table, a whole slice, and a burst window by the burst's size | A row costs about 15% less, and adding it up 25% less. The step was only a tenth of it. |
| [Named shares](named-shares.md) | One scheduler serves eight kinds of work in order, and gives each at least a tenth of the thread. |
| [Drafts of windows](drafts.md) | A closing costs half as much once its results are worked out in the grace. Later stages no longer wait for it. |
| [Trailing standbys](trailing-standbys.md) | Keeping output cost more than making it, so a standby that trails keeps none. |
| [A job's own crowd of timers](crowds-of-timers.md) | `fromEvents`, and detours that go on with fresh records | Scores' p99 was 6 to 8 ms against 283 to 357, but mostly worse on a nearly full thread. With cold keys, 4 to 11 against 291 to 1,695. |
| [The cheapest synced log](synced-log.md) | Our brokers sync one file for each append | At half of L2, p99 was 30 to 44 ms against 45 to 157. The whole case still missed 50 on eight cores. |
| [Fewer requests and wake-ups](requests.md) | Latency: rarer fetches are only a setting | The change that was kept saved no requests. The setting and rarer frontiers saved a fifth, for 2 to 11 ms at p99. |

## Cost and state

| Decision | What won | What it gained by itself |
|---|---|---|
| [Events per CPU-second](throughput.md) | Prefetching, the Vector API, strides and compiling late | Prefetching took an event from 3,280 to 2,340 ns. The second round gave 1.8 times in all, which was 1.6 times Flink. A later run on eight cores was only level with it. |
| [The event's path](event-path.md) | Better foresight of memory, and no new layout or fusing | About a quarter less in the harness, and 13% more events per CPU-second in one pair of T1-long runs. Three times Flink was not reached. |
| [Blocks, links and sweeps](blocks-and-links.md) | One door for input, a class for each operator, and a backlog run bin by bin | 1.41 to 1.46 times 0.6.0's events per CPU-second in T1-long, side by side. It is 1.4 to 1.8 times Flink's. |
| [An event's budget](event-budget.md) | Every thread of T1-long profiled, and the compiler allowed to inline more | About 5% less for an event, and 1.74 to 1.95 times Flink. The bare loop takes all that three times Flink would leave the writers. |
| [Agendas and closings in blocks](agendas-in-blocks.md) | One call for all inputs, and a queue of bytes for events that wait in order | A waiting event costs 10% to 27% less in a harness, and a window about 5%. |
| [Well-placed events wait in the log](gate.md) | A cursor reads ahead for its frontier, and stores an event only if a misplaced record comes first | A backlog takes 1.03 to 1.16 times a declared source's time. A fresh event still waits about 20 ms longer. |
| [A window's top list](top.md) | It stays as bytes, and a value enters by a binary search | A top 1,000 costs 17 µs a value, where it cost 370. |
| [What a quiet writer costs](quiet-writers.md) | Compiled code in huge pages | 34.5 µs an event against 39.5, in one run. The aim was 15. |
| [A codebook's layout](codebook-layout.md) | Two signals to an `int` | A search took 218 ns against 367. [The Vector API](throughput.md#kept) is now used where the JVM has it. |
| [How state is held](state-backend.md) | Cells in pages, and runs in shards | No rival was built here. See the next row. |
| [Our files or RocksDB](rocksdb.md) | Our files | 1.5 times the events per CPU-second in memory, and nearly 4 times beyond the cache. |
| [State beyond memory](beyond-memory.md) | A cache that follows the process's real size, batched direct reads, and spills of cold cells only | A read takes 3.7 to 4.9 µs of CPU against 20 to 24. Spills wrote 2,547 MiB against 6,783. |
| [15 GB on a worker](full-density.md) | Rare checkpoints, wider tiers, pooled indexes and a parallel clean-up | Tiers: 0.57 MB/s written against 0.665, and at most 2.9 GB at once against 10.6. Deltas wrote less, but lost on takeovers. |
| [Backlogs and the heap](backlogs.md) | Budgets that are shares of the heap | Not measured alone. On five cores output resumed after 71 s, where it had not in 120. |
| [Which speed mechanisms stay](mechanisms.md) | Those that gain when each is turned off in turn. Four were deleted, and P1 lost nothing. | Most gains were within the noise. `Stride`'s was the clearest in cost: 207,000 to 231,000 events per CPU-second, against 125,000 to 134,000. |
| [Counts and samples](counts-and-samples.md) | Rejects and a job's counters are kept in checkpoints, and load is sampled. | Ten noisy pairs put their cost at about 3% of an event. |

## Takeovers and scale

| Decision | What won | What it gained by itself |
|---|---|---|
| [Standbys](standbys.md) | Copies that compute in spare time, and not files placed ahead. One is now the default. | On eight cores, a killed worker's keys waited 0.8 s, against 2.3 to 3.5. |
| [Letting keys pass a cold one](strands.md) | A job with few bins numbers its sinks' output in 4,096 strands | With one bin on a disk that stalls, p99 fell from 176 to 24 ms in the quietest run. |
| [Where a takeover's scan starts](marks.md) | At counts and digests that owners put in the ledger | Not measured alone. It makes rare checkpoints affordable. |
| [False evictions on a starved machine](overload.md) | Time-outs that stretch, and heartbeats that the link repeats | The last two changes halved the evictions, and were no cure. |
| [An overloaded store](slow-store.md) | Fewer and larger requests, and checkpoints that give way | Not measured alone. The longest wait fell from 103-146 s to 32-59. One queue has since replaced two of its parts. |
| [Sharing the store between its uses](store-queue.md) | One queue, with shares of what is in flight | Not measured. |
| [Where the time goes at full size](where-the-time-goes.md) | Changing how machines wait for each other, before making them compute less | It measures 0.6.0 on 400 workers. Writers were idle for 80% of the time, and a typical alert took 1.2 s. |
| [Rough weather on one machine](rough-weather.md) | The case W1, with a floor that goes through the same spells | It measures. Scores take twice the floor, and typical alerts seven times. |
| [Where windows' sinks belong](windows-sinks.md) | On their lane's trio, and not with the exchanges | On links of 500 Mbit/s, windows' p99 fell from 1,410 to 590 ms. The scores' p99 stayed as it was. |
| [Four small cures](small-cures.md) | No ration for `TimersDue`, relearning a slow broker's trip, and no leader for a broker that was just slow | Beside a slow broker, windows waited up to 3.8 s and not 12. The fleets' windows had a p99 of 422 ms against 930. |
| [One tool for large runs](one-tool-for-large-runs.md) | Roles by how late machines wake, racks for distant brokers, one clock, and a check that stops nothing | The last large run had a slow trio, late loads and 22 unchecked lanes. |
| [Terabytes on many machines](terabytes-on-many-machines.md) | A stand-in for the store on the workers' machines, and one command for a whole run | Twelve workers with 35 GB were ready in under two minutes, and checked in five to six. Demotions multiplied a drain's copying. |
| [Runs at full density, and the estimate for 6 TB](full-density-runs.md) | No decision: the runs and the arithmetic behind the manual's sizing | A move of 1.2 GB stayed within 1.25 times the steady p99, and a takeover without a standby took 11 to 19 s. |
| [Takeovers from S3 on one core](takeovers-at-scale.md) | Reads without the SDK's `getObject`. Three other changes were taken out. | A read takes 0.5 ms of CPU against 1.1 to 1.3. Only standbys met 3 s. |
| [From 10 to 400 machines](scaling.md) | Paced bursts, and few readers for each lane of an exchange | Four readers, with twice the lanes, took p99 at 50 workers from 307 to 80 ms. Its `Scout` was [removed](backlogs.md). |
| [Fifty workers, and 400 again](fifty-workers.md) | Fewer ticks, small indexes for Kafka's segments, pacing by mean round trips, and a new checkpoint before a move | Ticks fell from 283 a second in a lane to 17-42, and a drain's peak traffic from 18 times steady to 6. 400 workers still missed: 119 ms against a floor of 50. |
| [The whole fleet on one machine](whole-fleet.md) | Checking afterwards, from links to the brokers' segments | Nothing: no rate held with 4M vehicles. [Later](full-size.md), 500,000 events/s did. |

## Kafka and the store

All of these are for correctness.

| Decision | What won |
|---|---|
| [Brokers forget fences](forgotten-fences.md) | A writer sends under a short lease, and looks for a batch in doubt before it sends it again. |
| [Asking replicas with a consumer's permissions](consumers-requests.md) | Proofs use OffsetForLeaderEpoch, and the probe a fetch from beyond the end, so Kafka 4.5 needs no further ACL. |
| [Mismatches with Kafka and S3](outside-services.md) | Eight were shown by tests and changed, and seven are left with their reasons. |
| [Whether exchanges are fenced](fenced-exchanges.md) | They are, with one lease for each lane. This overturned the first design. |
| [Inputs that Kafka's producer doubled](doubled-inputs.md) | The cause is in that client, and two of its settings exclude it. |
| [Brokers with empty or old disks](broker-disks.md) | Disks are compared before Kafka starts, and what is missing is copied. |
| [A slow broker](slow-brokers.md) | Coordinators compare the brokers' answers and logs, and reorder replicas so that a slow one leads nothing. |
| [Sending on a beat](beat.md) | All writers fetch at the same moments, whose spacing follows their number, and each fetch leads to one append. |
| [Placing partitions](placing-partitions.md) | A lane's partitions share one trio of brokers and one leader. Exchanges get another trio. |
| [A slow trio](slow-trios.md) | `status` names it, and an operator's command moves only its lanes. |
| [A log that has gone back](gone-back.md) | Each reader looks for its last batch after a change of leader, and the store keeps landmarks. |
| [Stops that outlast the sinks' retention](long-stops.md) | A stopping writer records its cuts. |
| [Damage in the store](store-repair.md) | The leader finds it, and any worker rewrites the file in place. |
| [Quotas and managed clusters](kafka-limits.md) | Throttles are reported, and excuse the delays that they explain. A minute under a quota had no election, against six. |
| [Failures that take days](slow-failures.md) | Idle bins are checkpointed, and pins expire. What it left open was [closed later](long-stops.md). |
| [New formats in a rolling upgrade](formats.md) | One number for the job, which the leader raises by itself. |
| [Secrets in mistaken settings](secrets-in-settings.md) | They are refused where they are read, and never quoted. |
| [Gaps in bridged topics and tables](gaps-in-outside-topics.md) | Readers wait for consent, unless a table can be loaded anew | Correctness |
| [Offsets that a loss has freed](reused-offsets.md) | One function cuts every stored offset | Correctness |
| [Copies whose originals are gone](salvaging-copies.md) | The bridge copies them again | Correctness |
| [Going back past a resize](undoing-a-resize.md) | The former layout is kept, and the resize is undone | Correctness |
| [Sealing savepoints](sealing-savepoints.md) | One way for all kinds, with landmarks from the cut | Correctness |
| [Moving a job to another Kafka](moving-a-job.md) | A final savepoint waits for its bridges | Correctness |

## Job code

All of these are for correctness.

| Decision | What won |
|---|---|
| [Inputs that break the job](bad-records.md) | The owner records a rejection in the ledger, and every copy follows it. |
| [Calls that hang](hung-calls.md) | The call is recorded, and the process replaces itself. A rejection takes a hang on two workers. |
| [Time never rejects an input](parking.md) | A call that does not end parks its bin, and `skip` or `retry` decides. This replaced the blaming of hangs. |
| [What a rehearsal may see](true-state.md) | Only state that the job could really have had. Rehearsing more then cut a backlog's trips for cold cells from 36,710 to 153. |
| [What a takeover waits for](open-senders.md) | Only its own lane. The old owner stays an open sender of the exchanges for a while. |
| [Comparing standbys](comparing-standbys.md) | They check every mark, and one that agrees need not wait for the exchanges' fence. |
| [A replay that differs](replay-check.md) | Each output carries a digest, and a successor compares before it sends. |
| [Codecs and upgrades of state](exact-codecs.md) | Objects are stored field by field, in a form of our own. |
| [A schema registry, and sending rejects again](schema-registry.md) | An unknown id is cold. A topic orders what is learned or given up, and the store keeps it. A retry fences and scans as a takeover does. |
| [Calls to outside services](calls.md) | A stage keeps the open calls, and the first logged outcome counts. Callers promise nothing, and a probe finds what they have lost. |
| [A job's libraries and surroundings](job-environment.md) | The job's jar comes first, and its classes are rewritten for a fixed order of sets. |
| [When a window with a grace closes](grace.md) | At one time for all keys. |
| [What an upgrade cannot check](upgrade-consent.md) | The operator vouches for own codecs, and a longer life waits. |
| [Upgrades that change the graph](graph-upgrades.md) | Operators keep their numbers by name, and new sinks and stages come with one takeover of all bins. |
| [Upgrading a running job](live-upgrades.md) | A signed record in each lane says when a version begins. |
| [The time of bridged records](source-time.md) | Partitions are merged at the reader. Lookups that were wrong fell from 358,311 of 400,000 to none of 5,000,000. |
| [Declared time for bridges](declared-bridge-time.md) | Bins sort bridged records by their own timestamps, within a lateness that the job names. No vote dates a record. |
| [What declared time left open](bridge-time-remainders.md) | A bridge holds time back for an older job's mirror, waits at disorder in a rolling upgrade, and keeps the order of a topic that brokers stamp. |
| [Dropping repeats](dropping-repeats.md) | Each id is kept with the time at which it passed. |
| [JSON that loses nothing](json-loses-nothing.md) | A value is kept whole or refused, and a hidden field is never published | Correctness |
| [Arrays in state](state-arrays.md) | Typed loops that keep the stored form | A get and a put of a `float[600]` take about 3 µs, which was the aim. They took 120. |
| [Lists and collected windows](collections.md) | Built from entries and timers, with pages that are written once | A collected value takes under 2 µs at any size, against 97 in a window of 10,000. |
| [Erasing a key](erasure.md) | A version with the same code, a search of the files ahead of its time, and a forced merge | Search and removal are linear. The store had no byte of the keys once its restore points had turned over. |
| [Rolling out a new jar](apply.md) | The store keeps the first jar under its fingerprint | An image needs only the newest jar. |

## Checks and surveys

These entries hold methods and findings more than choices.

| Entry | What it holds |
|---|---|
| [Checking outputs](checking-outputs.md) | Why `verify` fixes its ends as offsets, and matches records in order. |
| [Simulation](simulation.md) | Each sweep of seeds, the bugs that it found, and which missing rules it notices. |
| [Faults on real processes](chaos.md) | How `chaos` works, and what it found. |
| [Runs of 0.3.0 under faults](fault-runs.md) | Their faults, inputs and longest waits. |
| [Bugs](bugs/) | One file for each: how it showed, its cause, its fix or why it is open, and its test. |
| [The operators under faults](operators-under-faults.md) | One job with every operator, for the simulator and for `chaos`. |
| [Power cuts](power-cut.md) | Why the log is synced by default: `replicated` lost acknowledged records, and `synced` lost none. |
| [Taking and keeping restore points](restore-points.md) | Ordinary checkpoints under a seal of the logs, which of them stay, and how the store knows its holder. |
| [Shared tables](shared-tables.md) | The leader settles a table's history some seconds ahead, in one partition, and workers read the versions that inputs ask for. |
| [Savepoints](savepoints.md) | A cut that is ordered in the ledgers, taken on every copy of a bin, and exported from the store by whoever owns it. |
| [Restoring a savepoint](restoring.md) | A new job whose record names its first checkpoints, and an offline cut for a job whose time has leapt. |
| [Resizing a running job](resizing.md) | A silent successor reads the same lanes, and takes over at a short pause. |
| [More lanes without more partitions](annexes.md) | A source keeps its partitions, and further lanes lie in a topic of the job. |
| [Annexes and losses, tried from outside](annexes-from-outside.md) | Real clusters lose records at each step of a resize, and clients count what was sent and received. |
| [Where restores meet other features](successions.md) | Joins that began without their table, offsets that Kafka had given out again, and times to live that a restore forgot. |
| [Going back after a loss](going-back.md) | Every lane returns to a restore point, stale writers are told by a header, and output is compared in bounded memory. |
| [Keeping the state after a loss](keeping-state.md) | Only the bins that hold lost input stay where they are. The others go back, and what cannot be made again must be given up by name. |
| [Going back, with a second fault](going-back-under-faults.md) | A point's files are checked first, forgotten rejections are decided again, and `skip --force` can reach the job's start. |
| [Which output stands after a loss](standing-output.md) | The last record of each ordinal stands, below its bin's count. Consumers and the replay use that one rule. |
| [Seeing an acceptance through](ending-an-acceptance.md) | `accept-loss` repeats its call across elections, and a count keeps it from accepting twice. |
| [Wrong clocks](wrong-clocks.md) | A doubtful stamp is settled in its own lane, and records age by noted offsets and running time. |
| [The last checks of 0.4.0](last-checks.md) | What was run on the release, at which commit, and what was not. |
| [The fault scripts on 0.5.0](script-runs.md) | Which scripts were run on the release, which were not, and each failure. |
| [Old data stays, and old nodes go](old-nodes.md) | Real jobs of every release are opened in the tests, and nodes before 0.6.0 cannot run beside later ones. |
| [One edition](one-edition.md) | Jobs of 0.1.0 are migrated, and only their bytes stay readable. |
| [An old bridge's size limit](bridge-limit.md) | The size limit of an old bridge rises at offsets that the leader records, and a ferry asks at each large record. |
| [Fencing old ferries](ferry-fence.md) | A bridge's lanes and its ledger pass over what a woken worker of an earlier release still writes. |
| [Checking upgrades](upgrade-check.md) | One command takes jobs of every release to a new one, and a model of its own judges each output. |
| [The last checks of 0.6.0](release-check-0.6.0.md) | What was run on the release, each failure, and what was not run. |
| [The outside check of 0.5.0](release-check-0.5.0.md) | Every run on the release and before it, the resizes that were late, and the faults that were planted. |
| [The check from outside](outside-check.md) | The promises, checked by a harness with none of Tidewater's classes. |
| [The check from outside, for 0.7.0](outside-check-0.7.0.md) | The new promises, each run and failure, and what was not covered. |
| [All faults at once](all-faults.md) | The promises under load, through crashes, lost logs and wrong clocks together. |
| [The check of jobs](job-check.md) | What job authors are promised, and which tests became looser. |
| [Two test failures that were not reproduced](unexplained-test-failures.md) | Load and pauses changed neither test's result. |
| [The tests that 0.5.0 replaced](replaced-tests.md) | Which are as strict, which changed on purpose, and which were weaker and hid a bug. |
| [`verify` after a loss](verify-after-losses.md) | It judges the output that stands, declines where no reference exists, and holds bridged times to the manual's rule. |
| [Upgrades that Kafka loses](lost-upgrades.md) | A rollback stands in for their records, so each version keeps its time. |
| [Device time](device-time.md) | Sorted maps, timeouts and revised results are a library over entries and timers, and a declared lateness says when a total is forgotten. |
| [Whole records](whole-records.md) | Headers travel only for jobs that read them, a chosen key is a stage, and a compacted sink's keys go back with the job. |
| [Standbys that stay](standbys-that-stay.md) | They fall behind when time is short, and move their pins without a reload. |
| [Large failures](large-failures.md) | Closed links shorten an election, and small busy bins are stored sooner. |
| [Hedging](hedging.md) | A standby records how far it has got, and then sends a late owner's records to later stages. |
| [Slow workers](slow-workers.md) | An owner is compared with its own standbys, and loses its bins to them. |
| [One controller for hot and slow workers](controller.md) | It replaces demotion and the autopilot's rebalancing, tells hot from slow by an event's cost, and hands the excess to standbys. |
| [Early reports](early-reports.md) | A thread at its limit reports every 40 ms, and releases its bins where it stands. |
| [Forecasts and pins](forecasts.md) | Bins move before the hour that would make their owner hot, unless an operator has placed them. |
| [The baseline](baseline.md) | Later commits against the first whole version: M1's p99 with the move halved, and T1 rose 1.9 times. |
| [What the declared rules cost together](cost-of-declared-rules.md) | A backlog goes 1.36 times as fast as in 0.4.0. |
| [The first speed work, timed whole](first-speed-work.md) | Vehicles' windows come a third sooner. A backlog shows no gain. |
| [The cost of 0.2.0's fixes](cost-of-the-fixes.md) | None in T1, but later windows, and more harm to other keys in a takeover. That was [traced later](standbys.md). |
| [Other costs](other-costs.md) | Starting, stopping, idling, `verify`, large records and one core. |
| [An event's cost in a whole backlog](whole-backlog.md) | Long turns, cheaper coordinators and earlier promotion, but no batches by bin | About 8% more events per CPU-second, and 1.43 times Flink's in one run. Three times was missed again. |
| [Slow starts](slow-starts.md) | What looked like a stalled move was `node start` giving up on a slow worker. |
| [400 writers on one machine](many-writers.md) | Every output was right, but 32 cores were too few to count requests, and healthy writers were evicted. |
| [48 workers on six brokers](six-brokers.md) | Every output was right, with fewer requests. The p99 missed its target, on hosts that took much of the brokers' time. |
| [0.5.0 timed against 0.4.0](timing-0.5.0.md) | Each run of both releases, in turn, and of Flink. |
| [One simulated run with every feature](whole-run.md) | It found four bugs where features meet. |
| [What the fixes of 0.6.0 cost](timing-0.6.0.md) | Each run of both releases, in turn. |
| [Timing 0.7.0](timing-0.7.0.md) | Every target, met, missed or not timed, and each run beside 0.6.0, the first whole version, Flink and Kafka Streams. |
| [Figures from before 0.7.0](earlier-figures.md) | The last figure of each case before the release was timed. |
| [Which holes are no news](accepted-holes.md) | One acceptance covers the holes that the sinks have, and a later hole is still found. |
| [One log of arrivals](arrival-log.md) | Bridged records that count on arrival keep their partition's order in later stages. |
| [Clocks in dispute](clocks-in-dispute.md) | What nodes do while they cannot tell whose clock is right. |
| [A drain with files on a disk](moves-on-a-disk.md) | The copies for new standbys now wait for the handoffs. No gain in latency is proven. |
| [The order of repeats](order-of-repeats.md) | Output that is sent again keeps its key's order. |
| [The reach of restore points](reach-of-points.md) | They go back as far as the input does. |
| [Finding damage while a broker runs](running-damage.md) | A broker reads its logs again, and a job reads a damaged batch from a follower. |
| [Writing to somebody else's topic](adopted-sinks.md) | An adopted sink is an ordinary one that workers copy, under a fence and a log of their own. |
| [Spare forwarders](spare-forwarders.md) | A second writer forwards a lane's misplaced records while its first bin cannot. |
| [Tables after a leap](tables-after-a-leap.md) | A leap's changes count before its input. |
| [Shared files](shared-files.md) | A standby counts on its owner's files, and starts again from them when it lacks an eighth. |
| [Losing both copies](both-copies.md) | A checkpoint every minute, and a second reader that finds cold cells far ahead. |
| [Returning disks](returning-disks.md) | The leader waits for a stopped worker or a lost rack, and gives it the same bins. |
| [A tenth of the size](a-tenth-of-the-size.md) | Where the time goes with 48 workers, beside 0.6.0 on the same machines. |
| [A shorter way for alerts](relay.md) | A few exchange records ride with the frontier reports. Direct frontiers gain little more, and are hard to make safe. |
| [Going on without a slow follower](slow-followers.md) | A leader compares its two followers, and Kafka takes the slow one out of the in-sync set. |
| [How much the tests may load a machine](test-load.md) | Fewer clusters at a time, and no optimising compiler for processes that end soon. |
| [Timing the event's path and the controller together](late-relief.md) | An event costs what it did, but hedges delayed the relief of a surge. That is cured, and M6 is still open. |
| [400 workers on their own machines](four-hundred-workers.md) | Where the time goes at full size, on the way to 0.7.0. |
| [The runs of release 0.7.0](release-0.7.0.md) | A terabyte on 400 workers, 1,000 workers, and a rising rate. All outputs were right, and the leader's machine was the limit. |
| [The defaults, and a busy leader](defaults-on-many-machines.md) | On separate machines the defaults hold, at five times the typical latency. A leader with too small a heap lost the lead again and again. |
| [The kernel and the features](kernel-and-features.md) | The ledger's parts, the cycle in `core`, and why `api` keeps its inner packages. |
