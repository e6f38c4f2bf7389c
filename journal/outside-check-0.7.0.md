# The check from outside, for 0.7.0

Somebody who wrote none of the code recorded what stock clients sent and got back under faults, and held that against models that have none of the engine's classes.
All runs had four cores of a machine whose load was three to five times its cores, so they say nothing about latency. The scripts are in `testing/outside-check` and `testing/fault-scripts`.

## What is promised anew

The five promises are unchanged. The manual and the changelog add these:

| Promise | Checked by |
|---|---|
| A takeover or a move waits only for its own lane's brokers, and later stages still get each value once and in order. | `relay/run.py`, for the results but not the wait |
| A standby that differs from its owner is named. A new owner that differs stops, though its own sinks may first get about a second of output. This is weaker than in 0.6.0. | The stop only, by accident |
| Tidewater's own brokers never lose a producer's first batch. A forgotten producer goes on, or gets an error. | `brokers/returning` |
| They keep their logs if they start on a full disk. | `brokers/returning` |
| They acknowledge no record that only a bad bit shows as replicated. | Not checked |
| A job of 0.6.0 is upgraded one node at a time. | `relay/run.py --old` |
| Nodes of earlier releases are refused. | Not checked |
| A registry's outage only delays records of new schemas. Replays, `verify` and restores need no registry. An id is rejected only once it is given up. | `own-jobs/registered.py` |
| A slow worker loses bins, and a hot one is relieved. | Only that results stay right |
| `rejects retry` sends each reject once. | Not checked |

## Two new scenes

With three brokers, the exchanges share them with the lanes, so `all-faults.py` seldom leaves a sender open for long. `relay/run.py` has six. In each round it cuts off, pauses, slows or kills the exchanges' trio,
moves bins, and strikes owners, heirs and the leader. A quarter of its inputs reach only an exchange, and a quarter only change state. Its model found each of 21 faults that were planted in a good record: a lost, a lost last and a doubled record in each topic.

The plans' ledger lies on the exchanges' trio. While the leader cannot reach that, no move can be given, so most rounds plan theirs beforehand.

`brokers/returning` has 36 producers of Java's client and librdkafka at a time, of which seven use transactions. They come, fall silent and return, while their links to one broker stall for up to 4 s.

## Runs

| Commit | Scene | Verdict |
|---|---|---|
| 5b2a6cba | `all-faults.py 107101 --partitioning any --rate 400`: 52 crashes, 12 wrong clocks, two lost logs | All eleven claims about results held. **`RECOVERS` failed**, as told below. |
| 5b2a6cba | `relay 107201`, `any`, 10 rounds, 52,134 inputs; 54 fences and releases left a sender open | No fault |
| 3e61c24e | `relay 107202 --sick`, `java`, no standbys | **Bins stopped** in the first round, as told below. |
| 3e61c24e | The same with the job mended: 14 rounds, 64,656 inputs, 70 open senders, 199 decided rejections | No fault |
| 12c9c90b | `relay 107203 --sick --old`, from 0.6.0, `any`: 9 rounds, with faults after each worker's and coordinator's turn; 55,467 inputs | No fault, and the format rose to 7 |
| 12c9c90b | `registered.py --seed 107301`: 264 schemas, seven kinds of outage with kills, `give-up`, an upgrade, `verify` and a restore | No fault in 29,377 outputs and 3,568 rejects |
| 3e61c24e | `returning expired`: 136 producers, 7,953 confirmed records | None lost, doubled or out of order |
| 12c9c90b | `returning full`, seed 3: 153 producers, 9,988 records | The same |
| 12c9c90b | `returning trimmed`, seed 2, twice | **A broker stayed out of sync**, and then **the script counted doubles**, as told below. |
| d573c449 | The same with the script mended: 108 producers, 4,125 records | None lost, doubled or out of order |
| d573c449 | `stuck-inputs/run sleep sent` | A hanging call is named and parked, and `skip` and `retry` do as they say. |
| 9f624f70 | `relay 107204 --sick`, `java`, with standbys and slowed workers: 14 rounds, 59,219 inputs, 162 open senders | No fault |
| 3c048d46 | `all-faults.py 107101 --partitioning any --rate 400`, now alone on its cores: 153,864 inputs, and a ledger and a source lost | Every claim held |
| d13eea0a | `all-faults.py 107102 --partitioning java --rate 400`: 152,895 inputs, and all disks and an exchange lost | Every claim held |
| d13eea0a | `relay 107205 --sick`, `any`: 9 rounds, 48,023 inputs, 79 open senders | No fault |

The last three ran the same product. Nothing later was checked, beginning with 5a123cbd. The registry, the brokers and the rolling upgrade were not checked again on it.

## Each failure

- **The replay after a loss did not end within two minutes.** A second cluster ran on the same four cores. By the workers' logs, a start then took 25 to 60 s, and the script killed one about every 20 s,
  so the leader heard too few workers throughout. The job was level 110 s after the faults had ended. Alone on its cores, and on a later commit, that seed's replay took 29 s.
- **Bins stopped, because a replay gave other output.** The job threw an `AssertionError` on one worker. The engine counts that as an ordinary exception, which every copy must throw alike, so the stop was right.
  The manual spoke of any `Error`. The job now throws a `LinkageError`.
- **Not every broker was in sync two minutes after a pause. This is not traced.** The topic had just been deleted and made again, and another cluster shared the cores. The logs were not kept.
  Two more runs of that seed, and 14 turns of only those steps, did not show it. It may be J-12. The script now prints the replicas if it happens again, and `KEEP=1` keeps the logs.
- **1,812 records seemed doubled.** They were exactly what had been read before the trim, which the crash had undone. Kafka notes a log's start only once a minute.

## Not covered

- Latency, and so promise 4, and how soon a takeover or a relief ends.
- Bridges, tables, resizes and `--keep-state` together with open senders. Several threads on one worker. State larger than memory, and backlogs of more than seconds.
- The autopilot, `place-partitions`, S3, a stock Kafka, and a power cut.
- For the registry: Protobuf, keys, references, logins and TLS. The race of `give-up` with a returning registry ended in a refusal of the command, so its other outcome was not seen.
- Two of three brokers that were started on a full disk had not ended after 20 s, when the script killed them. With room, both got back in sync.

## A second check, after the relay and the adopted sinks

Another reader did the same for the later work, at 100 to 200 events a second, on a machine whose load was up to thirteen times its cores.

| Promise | Checked by |
|---|---|
| Later stages get each value once and in order, although the leader relays small records. | `relay/keeping.py`, which kills, pauses, slows and cuts off the leader, and workers with it |
| Two replicas have each confirmed record while a slow follower is left out. | `brokers/slow-follower`, which holds that follower still before each blow |
| An adopted topic gets each record once, in its key's order and in Java's partition, also as it grows. It keeps its former records. | `relay/keeping.py` |
| A bridge starts at a group's offsets, leaves them alone, and shows its progress in its own group. | `relay/keeping.py` |
| Lists, cleared maps, deleted timers and collected windows move and replay like other state. | `relay/keeping.py`, whose model found each of eight faults that were planted in a good record |
| `restart` takes one worker at a time, and an old, empty or damaged disk costs only time. | `relay/keeping.py` |
| `apply` upgrades a job, and can be given again. | `relay/keeping.py`, with a parameter only |
| Moves of ranges and the autopilot's reliefs change no result. | `relay/keeping.py`, with up to 64 bins in a move |
| A job of 0.6.0 is upgraded one node at a time. | `relay/run.py --old` |

| Commit | Scene | Verdict |
|---|---|---|
| 6f0e300c | `slow-follower`: ten blows, 107,567 confirmed records | None lost, doubled or out of order. Three blows with an empty disk needed `go-on-without`. |
| 6f0e300c | `relay 207101 --old`: 8 rounds, 42,153 inputs | No fault |
| 6f0e300c | `keeping 207102`, `any`: 9 rounds, 55,125 inputs and 30,754 bridged ones | All results were right. **A `restart` did not end.** |
| 80e3cdf0 | `keeping 207103 --sick`, `java`: 9 rounds, 45,235 inputs and 24,640 bridged ones | All results were right. **A `restart` had two workers down at once.** |
| 1a269ccd | `keeping 207104`, `any` | **A `restart` gave up after two minutes,** with 134 bins lacking a warm standby. A second cluster had started on the same cores, and the leader had changed twice. All results were right. |
| eb55b286 | That seed again, with the cores to itself: 25,792 inputs and 14,076 bridged ones | No fault |
| eb55b286 | `relay 207105 --old --sick`, `java`: 23,381 inputs | No fault |
| 7e1b9321 | `keeping 207106 --sick`, without `restart` or `apply`: 2 rounds, 13,457 inputs and 7,412 bridged ones | No fault |
| 7e1b9321 | `chaos --job operators --seed 9`: 20 faults, 1,670,287 inputs | All results were right. **Output did not resume within 120 s:** [backlog-7](bugs/backlog-7.md). |

- **`restart` waited for every pending step.** The autopilot made 62 plans in twelve minutes on that starved machine, so a turn outlasted the script's two minutes. A move that was planned for ten hours later held it up too.
- **`restart` took a worker without bins for back before it had stopped.** Both faults were mended in 5e92e685.
- The first two runs of `keeping` had so little state that the leader waited for no disk, and many of their moves were refused because the script asked too late. It now lowers `worker-copy-rate`, and asks in time.

A reading of `SlowFollowers` found no way to lose a record, since Kafka still commits on the whole in-sync set and elects from it. If the leader or the other follower fails, appends wait until the slow one has caught up and rejoined.
The verdict holds for a pair of brokers, so a follower that keeps trailing in one partition is left out of all that it shares with that pair and leader.

This check did not cover latency, a power cut, a time to live, savepoints, resizes or losses with the new features, or state of over 100 MB.

## A third check, after hedges, erasures and calls

A third reader did the same at about 120 events a second, on seven shared cores of a machine whose load was four to eight times its cores. Up to three clusters ran at once.

| Promise | Checked by |
|---|---|
| Later stages get each value once and in order, although standbys hedge. | `relay/asking.py`, which pauses workers for 0.1 to 20 s, and meanwhile kills or empties a worker, cuts off the late one, or kills or pauses a broker or the leader |
| Under the default partitioning, a key's events count in the order of their times. | The same, in which a fifth of the keys go to any partition for half of the time |
| Each value gets one result of its call, in its key's order. Every attempt has the same id, and replays see the same answer. | The same, with a service that fails, hangs and never repeats an answer |
| An erasure drops values, open windows and open calls at one time in each lane, and touches no other key. | The same, also in savepoints |
| An erased key leaves the store when `erase --list` says so, and stays erased when an earlier savepoint is restored. | `relay/erasing.py`, which searches the store's bytes |
| A difference that a hedge sends on is reported. | `relay/drifting.py` |
| A job of 0.6.0 is upgraded one node at a time, and can then gain calls. | `relay/asking.py --old` |

The model found each of ten faults that were planted in a good record, such as a lost result, a second id, and an erasure that was missed or came early.

| Commit | Scene | Verdict |
|---|---|---|
| f6f30328 | `asking 307101`, with an upgrade, a savepoint, a restore and two resizes: 89,931 inputs, 8,886 hedges, 11,234 calls, 7 erasures | No fault. Most of those steps ran after their round's faults had ended, so later runs keep the faults up for a minute. |
| f6f30328 | `asking 307102 --old`: 67,615 inputs, 1,878 hedges | No fault |
| c6300588 | `asking 307105 --sick`, with one resize: 119,461 inputs, 6,252 hedges, 115 rejects, 8 erasures | No fault. Two lanes erased 22 s late while a broker was down, as the manual allows. |
| c6300588 | `drifting 307103`, in which the standbys die, and `307104`, in which all workers do | 34 and 87 other values reached the sink. `status` named the first after 1 s, and the second stopped its bins. |
| c6300588 | `erasing 307106` | **Two of three erasures still had copies after seven minutes,** and the list said so. The manual allows half an hour, so the script was wrong. |
| c6300588 | `erasing 307108`, with checkpoints 25 times as often | No fault. The default's half hour is therefore not checked. |
| c6300588 | `all-faults.py 307107 --partitioning any --rate 400` | **No verdict.** It was started with a Python that lacked librdkafka. The job recovered from both lost logs. |
| 731645d4 | That seed again, and then seed 307111 | **No verdict.** Beside two other clusters, the first's brokers did not answer `create` in time. The second was stopped to free the cores. |
| 731645d4 | `asking 307109 --sick`, with an upgrade and a resize: 79,151 inputs, 4,649 hedges, 71 rejects, 5 erasures | No fault |
| b3bddc35 | `asking 307110 --sick`, with strands, 80 kB for each key and 256m for each worker: 111,834 inputs, 31 rejects, 4 erasures and a resize | No fault in the other stages' results or ordinals. It was cut short, so its calls, savepoint, tenures and acknowledgements were not judged. |
| 1d8bc9c1 | `asking 307112 --sick`, with strands and that much state, an upgrade and a restore from a final savepoint: 41,011 inputs, at least 4,471 hedges, 5,123 calls, 34 rejects, 4 erasures | No fault |
| ede138d9 | `asking 307113 --old`: 56,751 inputs, 3,726 hedges, 2,626 calls, 3 erasures | No fault |
| ede138d9 | `all-faults.py 307107 --partitioning any --rate 400`: 138,675 inputs, 39 crashes, 12 wrong clocks, 2 lost logs | The checker crashed, since it took a strand for a bin. Once mended, it found no fault in the same record. `DoctorVerdict` still crashes after 25 planted faults. |
| ede138d9 | `chaos --job operators --seed 9`: 20 faults, 710,938 inputs | Output resumed. **Some bridged records counted 200 ms late:** [clocks-8](bugs/clocks-8.md). |

731645d4 is 59993365 before a rebase, and b3bddc35 is a draft that gives new jobs strands.

- **A restore on another Kafka advises sending records to `JOB.answers.NAME`,** which is Tidewater's own topic. No result was wrong. This is calls-advice-1.
- **A resize took up to five and a half minutes** on that machine, with a few thousand items of state. One had to begin again, and one kept missing its agreed time. The others were not traced.
- Between faults, `status` mostly listed a replica that was behind, with no broker known to be at fault. It is probably a follower that was left out as slow, but that was not checked.

This check did not cover latency, placement, wrong clocks, the results after a loss, erasures of a later stage's keys, or a hedge that only leaves a record out.

## A fourth check, with everything in one job

A fourth reader added `relay/together.py`. Its job has hedges, strands, calls, erasures, lists, a bridge, two adopted sinks and a registry that keeps failing.
The brokers, the workers and the store each have an ext4 of their own, which loses what was not synced when the script cuts the power. Brokers also return with old and empty disks.
Beside the defaults, it has few bins and small heaps, and its JVMs have only the quick compiler.

| Promise | Checked by |
|---|---|
| Each acknowledged input is saved, and counts exactly once. Each key's outputs are in order, and equal a run on one machine. | `together.py`, `asking.py` and `all-faults.py` |
| A bin has one owner, and one that wakes late adds nothing. | The same |
| A move completes or rolls back. | `all-faults.py` |
| A power cut loses nothing that was acknowledged, in Kafka, in a store on a file system, or in a savepoint. | `together.py` |
| A broker or a worker with an old or empty disk costs only time. | `together.py`, `brokers/old-and-empty-disks` |
| Lists, deleted timers, collected windows, open calls, schemas and adopted sinks last through a resize and a restore. | `together.py` |
| An erasure ends a key's lists, maps, timers, windows and calls at one time. | `together.py`. Told of no erasure, its model objected to exactly the 20 erased keys. |
| `apply` upgrades to a new jar, also after a resize and a restore. | `together.py` |
| `rejects retry` sends each reject once, even if it is given twice at a time. | `together.py` |
| One bad bit has no broker acknowledge a record that no follower has. | `brokers/bad-offset`, whose first scene loses five records on 0.6.0 |
| A start on a full disk empties no log. | `brokers/full-start`, in which a segment of 0.6.0 shrank |
| A job of 0.6.0 is upgraded one node at a time. | `asking.py --old` |
| A move keeps p99 within twice that of steady state. Hedges and reliefs are prompt. | Not checked |
| Pins hold, earlier releases' nodes are refused, and `place-partitions` changes no result. | Not checked |

### Before the last commit

These runs shared eight cores, on a machine whose load was two to seven times its cores.

| Commit | Scene | Verdict |
|---|---|---|
| fe3b9124 | `first-batch.py`, and `bad-batch` | No loss and no double |
| fe3b9124 | `all-faults.py 106001 --partitioning any --life lanes savepoint`: 1,402,860 inputs | All results were right. **The replay after a loss did not end within two minutes.** |
| fe3b9124 | `bad-offset`, in eight scenes | **One lost a confirmed record, and doubled another.** |
| 607519ef | That scene with its fix, and one whose bad batch fills a fetch | No fault |
| fe3b9124 | `full-start`, twice | No fault. The first run gave most starts too little time, so the script now waits longer. |
| bccd7473 | `together 407102 --sick`: 119,198 inputs, 64,862 bridged ones, 18,468 payments in 94 schemas, 9 power cuts, 4,347 hedges, two resizes and a restore | No fault |
| b4fe7e07 | `asking 407103 --old`: 25,978 inputs | No fault |
| b4fe7e07 | `together 407104`, with 1,024 bins and both compilers | **`apply` was refused,** which ended the run in its first round. The results so far were right, once the model was told of that round's erasure. |

- **The replay** stayed over six minutes behind through 17 crashes, with workers short of processor time, and was level about 40 s after the last. The script's second loss therefore did not happen.
- **The lost record.** One bit made the last batch's offset equal to the log's end. The next batch was larger than a fetch, so the followers saw no overlap, and logged the old record again. See [late-2](bugs/late-2.md).
- **`apply` asked for `--same-meaning`** in a job with a call. The engine's own codecs had moved to another package, and so passed for the job's.
- During a change of leader, `erase` once ended with "coordinator-0 does not lead; ask coordinator-1", and did not ask that one itself.
- Three drafts of `together.py` ended on faults of their own. One waited for all replicas to be in sync at once, which on a busy machine they seldom are. One had a clash of names.
  One did not sync the old disk that it had put back, so a power cut emptied those files. The brokers then rightly waited, and named that disk.

### The checkers had become weaker

Since headers name strands, "no owner sends after a later one" was compared only within a strand. A former owner's record that was planted behind its successor's, in another strand of the bin, passed `Verdict` and `relay/model.py`.
Both now compare whole bins, and notice it. `DoctorVerdict` runs to its end again, and finds each of its 43 planted faults. The first run of seed 106001 above had the weaker checker.

### The release's code

The code froze at dcd4ca14, and two further fixes made 943746a3 the release's. These runs had sixteen cores, with up to four clusters on them, on a machine whose load was one to four times its cores.
Each run of `all-faults.py` had `--partitioning any --life lanes savepoint`, and two lost logs.

| Commit | Scene | Verdict |
|---|---|---|
| dcd4ca14 | `all-faults.py 106001`: 800,526 inputs | Every promise was kept. |
| dcd4ca14 | `asking 407202 --old`, `first-batch.py`, `bad-batch` and `bad-offset` | No fault |
| dcd4ca14 | `together 407203`, with 1,024 bins and both compilers | The script crashed at its restore. Once mended, it found no fault in 56,286 inputs. |
| dcd4ca14 | `together 407201 --sick`, twice | **No verdict,** as told below. |
| 943746a3 | `all-faults.py 106001`: 682,010 inputs | All results were right. **It failed, since a coordinator stopped,** as told below. |
| 943746a3 | `all-faults.py 407304`: 676,988 inputs | Every promise was kept. |
| 943746a3 | `together 407301 --sick`: 97,346 inputs, 52,697 bridged ones, 15,020 payments, 6 power cuts, 3 replaced brokers' disks, 3,957 hedges, two resizes and a restore | No fault |
| 943746a3 | `together 407303`, with 1,024 bins and both compilers: 66,003 inputs, 6 power cuts, 3 replaced brokers' disks, `apply` during moves, a savepoint and a restore | No fault. One lane erased 6 s late, as the manual allows. |
| 943746a3 | `asking 407302 --old`, from 0.6.0: 44,852 inputs | No fault |
| 943746a3 | `first-batch.py`, `bad-batch`, and all nine scenes of `bad-offset` | No loss and no double |

- **The coordinator stopped on a signal, which very probably was not the product's doing.** Its shutdown hook ran while the script was holding it still, in the second in which the shell that had started the script ended.
  A trial without Tidewater showed that a stopped process then gets SIGHUP there, and running ones do not. The script left out its last faults, a broker's old and empty disk.
  That seed was not run again. Seed 407304 was added, with its shell kept open.
- **The first run of 407201** cut the power while an emptied broker was still refilling, because the script misread that broker's note. The brokers waited for `go-on-without`, as the manual says.
- **The second** was stopped in its last round, to free its cores. Its resize had then missed the agreed time for over three minutes, on starved cores. Other resizes there took up to three minutes.

Of the 70 rows of fault scripts, 28 others ran, on bccd7473 or b4fe7e07, and all passed. `time-set-back.sh` first could not set up its fault, for lack of libfaketime. None of those ran on the release's code.

This check did not cover latency, and so promise 4. Nor did it cover `Partitioning.JAVA`, S3, a stock Kafka, tables, times to live, state beyond memory, more than three workers, or a loss or a wrong clock in the job that has the new features.
The rolling upgrade met no power cut, and its job had no bridge. `relay/run.py`, `keeping.py`, `erasing.py` and `drifting.py` share code that this check changed, and were not run by themselves afterwards.
