# Checking the claims from outside

`chaos` and `verify` share a reference run and a header decoder with the product. A mistake in either would pass both.
So the claims of the README and the manual were listed without reading the engine's code, and checked by
[a harness](../testing/outside-check) that has none of Tidewater's classes on its class path.

The checks of [0.3.0](#release-030) and [0.2.0](#release-020) have sections of their own. For 0.1.0:

**At `4df396c`, all six runs passed,** one of them on 11 machines with power cuts. They include upgrades of the nodes and of the job,
trimming, transactions and faults aimed at a step's commit. No input was lost, no output was wrong, no bin had two owners and no node
stopped by itself. Promise 4 held in both calm phases, but [fails on nearly full processors](small-moves.md).

**At `b9c87c5`, the stopped upgrade failed one rule, and nothing has fixed that.** `moves` showed a step as rolled back that had moved its two bins.
`9b4b55e` recorded that, before it was replaced. It did not happen again with the same seed. See [what is open](#open).

## Release 0.3.0

This check was made apart from the work on the engine. [Users' own jobs](job-check.md#release-030) have one of their own.

### What 0.3.0 adds to the check

| Promise | Where | What the record must show |
|---|---|---|
| A standby takes over, and a bin whose owner and standby are lost together is replayed | Standbys | The usual rules, with one or two workers killed or paused once all standbys are warm or after 15 s, and with input trimmed meanwhile |
| A takeover reads the sinks only from a mark | Changelog | Ordinals with no gap or repeat after every takeover |
| `plan apply` starts the very plan that a dry run showed | Operating | The same steps, unless it is refused |
| No bin is handed over before its plan's start | Operating | A step that ended earlier fell back, or shares its cut with another plan's step that was due |
| A schedule gives one plan for its time, whoever leads | Operating | A schedule for each minute, and exactly one plan for each |
| Totals change no result | Writing a job | Fleet windows equal the model, which has no merge, and the exchange holds totals |
| Jobs of 0.1.0 and 0.2.0 go on with windows open | Changelog | The usual rules. Faults now go on after the last node is new, so that format 3 has its share |

### Before the last commits

Runs on one machine shared it with two to four times more work than it has processors, so their waits say little. They took 1,500 events/s,
and `chaos` its default of 4,000. Standbys became the default in `2962268`, and are named where an earlier run had them.

| Commit | Run | Seed | Faults | Inputs acknowledged | Longest wait for a score | Verdict |
|---|---|--:|--:|--:|--:|---|
| `9bce638` | `chaos --job operators` | 70701 | 40 | 2,002,396 | 231 s | **Failed:** no output within 120 s |
| `9bce638` | The same, on a VM of eight cores | 70701 | 40 | 1,406,418 | 119 s | Passed. Output resumed after 69 and 36 s |
| `9bce638` | `chaos --job operators` | 70702 | 40 | 1,252,211 | 117 s | Passed. After 5 and 81 s |
| `9bce638` | Standbys, transactions, upgrades of the job | 70721 | 17 | 357,365 | 53 s | **Failed** the first rule for start times |
| `9bce638` | Ten VMs: from 0.1.0, stopped; standbys; three cuts, three partitions, two workers' disks and a broker's lost | 70731 | | 489,983 | 89 s | **Failed** the same rule |
| `9bce638` | From 0.2.0, rolling; standbys | 70722 | 16 | 337,407 | 49 s | Passed |
| `9bce638` | Trimmed input; standbys | 70723 | 18 | 542,463 | 34 s | Passed |
| `da8a460` | From 0.1.0, rolling | 70746 | 30 | 441,855 | 38 s | Passed |
| `da8a460` | From 0.2.0, rolling; standbys | 70748 | 26 | 438,783 | 38 s | Passed |
| `da8a460` | From 0.1.0, stopped | 70749 | 10 | 194,815 | 37 s | Passed |
| `da8a460` | From 0.2.0, stopped; standbys | 70747 | 6 | 195,071 | 88 s | Passed |
| `da8a460` | `--at-commit`; standbys; upgrades of `grace` | 70750 | 12 | 196,863 | 7 s | Passed |
| `dcf4d93` | Calm phases, transactions, upgrades of the job | 70763 | 14 | 478,070 | 33 s | **Failed** promise 4: 1,724 to 3,478 ms |
| `dcf4d93` | `--at-commit`, transactions | 70764 | 13 | 386,773 | 6 s | Passed |
| `dcf4d93` | Trimmed input; standbys | 70765 | 18 | 564,479 | 44 s | Passed |
| `dcf4d93` | `chaos` | 70771 | 60 | 1,213,905 | 54 s | Passed |
| `dcf4d93` | `chaos`; standbys | 70772 | 40 | 986,433 | 100 s | Passed |
| `1b546c5` | `chaos --job operators` | 70793 | 40 | 1,424,906 | 160 s | **Failed:** two workers stopped |
| `1506197` | `chaos --job operators` | 70813 | 20 | 1,163,006 | 243 s | **Failed:** no output within 120 s |

No run lost or doubled an input, or had a wrong output. `Doctor`'s 24 corruptions of seed 70722 were all noticed.

- **The operators job has little to spare.** In the failed run of seed 70701 two workers were 108 and 132 s behind, and waited for cold cells two thirds of the time.
  In seed 70813 three were as far behind, while the fourth had no bins and five steps were pending. Why it had none was not traced.
- **The first rule for start times asked too much.** It excused only steps that fell back. In seed 70721 a rebalance had brought the same bins at the same cut, and both
  steps were shown as on time. The rule now allows that. The VMs' list of steps was not kept, so their 11 such steps could not be checked again. The log has a rebalance or
  drain shortly before each.
- **Promise 4 was judged on a starved machine** in seed 70763, as the steady p99 shows.
- **The two workers of seed 70793 got SIGTERM in one tenth of a second,** and left in good order. Another script on the machine signalled stale process ids just then.
  Output resumed after 30 and 99 s.

### At `0547ca8`

[Another entry](fault-runs.md) has the figures of seeds 70901 to 70909, 70921, 70922 and 70924. These are the other runs, which passed too.

| Run | Seed | Faults | Inputs acknowledged | Longest wait for a score |
|---|--:|--:|--:|--:|
| `--at-commit`, no standbys, upgrades of `grace` | 70910 | 14 | 211,711 | 5 s |
| `chaos --job operators`. Output resumed after 1 and 57 s | 70913 | 40 | 906,205 | 106 s |
| Calm phases alone, on a VM of eight cores | 70923 | 0 | 212,991 | 1 s |

So did `tricks.py` on a job of 0.1.0, `history.py`, `upgrades.py` and `totals.py`. Each run of the outside check found 4,466 to 26,472 totals in the exchange.
On the VM, the operators job's output resumed after 13 and 66 s.

The ten VMs had one core each, and the client two. Their scenes were `upgrade` of eight nodes, a cut, `owner-and-standby`, a cut and `bad-first 2 empty`, three partitions,
a cut in the last of them, and `verify`. They were given at fixed times, and the cluster was well 40 to 90 s after each cut. When its two workers were lost, 353 of 1,152
bins had no warm standby.

### At `1a1ed36`

Two changes of the engine came after `0547ca8`: a fix of the exchanges' lease, and the removal of three JVM flags. The first five of these runs were side by side on one machine.

| Run | Seed | Faults | Inputs acknowledged | Longest wait for a score | Verdict |
|---|--:|--:|--:|--:|---|
| `chaos` | 71001 | 40 | 1,247,517 | 74 s | Passed |
| `chaos --job operators` | 71013 | 20 | 1,351,179 | 294 s | **Failed:** no output within 120 s |
| `--at-commit`, transactions | 71004 | 9 | 395,576 | 5 s | Passed |
| From 0.1.0, rolling | 71006 | 27 | 484,863 | 42 s | Passed |
| From 0.2.0, stopped | 71007 | 9 | 204,543 | 37 s | Passed |
| `chaos watch` on the ten VMs: `workers`, two partitions and a cut | 71021 | | 198,742 | 36 s | Passed |

In seed 71013 all four workers were 84 to 96% busy and 134 to 200 s behind, on a machine with about three times more work than processors. Its outputs were right. That job
has missed the two minutes in three of six runs on this machine, and in neither run on a VM of its own. It was not run on such a VM at this commit, so the two changes are not cleared.

### Not checked in 0.3.0

The operators job on separate machines, where `chaos watch` has only the fleet job. There too: a damaged store, brokers that forget producers, and a log that goes back.
Trimmed ledgers, racks, more than one standby, seeded state, state over 1 GB, and a schedule across midnight or a change of the clocks were not run at all.
Bins moved all the time, so many faults found some standbys not yet warm.

## Release 0.2.0

The sections after this one are about 0.1.0. This check was made in the same way, without reading the engine's code.

**At `94cb35c`, every run on separate machines passed, and three runs on one machine failed.** No run lost or doubled an acknowledged
input or had a wrong output, except where all brokers' disks were put back on purpose. See [the failures](#failures).

### What is promised

| Promise | Where | At `94cb35c` |
|---|---|---|
| An acknowledged input counts once, also through a power cut of every server | Promise 1, deploying | Holds |
| Outputs equal the reference, a bin has one owner, and results are never wrong | Promises 2, 3 and 5 | Holds |
| Moves end, output resumes, and no node stops by itself | Promise 3, `chaos` | Holds for the fleet job. **Fails** for the operators job |
| A move at most doubles p99 | Promise 4 | Held on ten machines (423 to 398 ms). **Failed** on one |
| Brokers recover by themselves from one or two empty or old disks, in any order, and beside a paused broker | Brokers | Holds |
| A producer that meets the five conditions doubles nothing, whatever its request time-out | Guarantees | Holds |
| A worker that wakes after the brokers' producer expiry sends nothing | Guarantees | Holds |
| Lost or damaged files of the store are repaired from workers' disks, and shown | Operating | Holds |
| A job that was stopped cleanly needs nothing from its sinks | Formats | Holds |
| A log that goes back stops the job, is named and fails `verify`. After `accept-loss --yes`, each later input counts once | Lost records | Holds |
| A job of 0.1.0 goes on after a rolling or a stopped upgrade, and old nodes then stop | Changelog | Holds |

### Scenes

Each cluster had ten VMs: a client, three brokers, SeaweedFS, two coordinators and three workers, with one to three cores each. It was
`synced`, took 1,000 events/s, and had its bins moved throughout. `host.sh SCENE` is given to all ten at once, and
[the scenes](../testing/outside-check/scenes.sh) fail unless the cluster is well within three minutes. A *cut* takes the power of all
nine servers and drops unsynced writes. The *partitions* are five in 64 s, one of them one-way and one between brokers.
Four clusters side by side take 19 minutes.

| Run | Scenes, between `begin` and `record` at the start and `finish` at the end |
|---|---|
| Brokers | `pause-brokers`, `replace-disk 0`, cut, `bad-first 1 empty`, `beside-stale 0 empty`, `two-bad 1`, cut, `bad-first 0 former`, `clean-stop coordinator worker`, `beside-stale 1 old`, partitions, cut, `bad-first 2 old` |
| Store | `long-pauses`, `spoil-store delete`, `store-back` twice, `no-caches`, cut, `restart`, `clean-stop worker coordinator`, `spoil-store damage`, partitions, `workers` |
| Rolling | From `37ff8eb`: `upgrade` of seven nodes, `old-sleeper`, `replace-disk 1`, `bad-first 2 old`, cut, `restart`, `verify` |
| Stopped | From `37ff8eb`: `stopped-upgrade`, `old-returns`, `workers`, `verify` |
| Loss | `send`, `log-back`, `after-loss`. Then the same with workers and coordinators down until the log has grown again |

The first two have `request.timeout.ms=3000`. Store has a producer expiry of 10 s, `input-retention=30s` and `cleanup-interval=5s`. Its
producer must therefore give up after 9 s, so some sends are in doubt. The first round had fewer of these scenes, in another order.

### Results

| Commit | Run | Inputs acknowledged | Outputs | Longest wait for a score | Verdict |
|---|---|--:|--:|--:|---|
| `a83db1f` | Brokers | 1,550,335 | 2,700,975 | 82 s | Passed |
| `a83db1f` | Store | | | For good | **Failed** |
| `a83db1f` | Rolling | 685,311 | 1,189,058 | 52 s | Passed |
| `a83db1f` | Stopped | 525,311 | 912,823 | 33 s | Passed |
| `d75893f` | Store | 947,367 | 1,654,298 | 82 s | Passed |
| `d75893f` | Loss, twice | 89,534 and 95,924 since | | | Passed |
| `8ca04c0` | Brokers | 907,007 | 1,577,580 | 76 s | Passed |
| `8ca04c0` | Store | 898,643 | 1,567,928 | 93 s | Passed |
| `8ca04c0` | Rolling | 499,199 | 864,266 | 44 s | Passed |
| `8ca04c0` | Stopped | 266,751 | 464,063 | 36 s | Passed |
| `8ca04c0` | Loss, twice | 51,174 and 96,512 since | | | Passed |
| `94cb35c` | Brokers | 905,215 | 1,569,907 | 75 s | Passed |
| `94cb35c` | Store | 863,820 | 1,507,981 | 89 s | Passed |
| `94cb35c` | Rolling | 499,455 | 865,406 | 43 s | Passed |
| `94cb35c` | Stopped | 253,951 | 441,050 | 38 s | Passed |
| `94cb35c` | Loss, twice | 70,449 and 138,974 since | | | Passed |

Each of these had one VM of eight cores. A cell gives the seed, the faults and the inputs acknowledged. Those in bold failed.

| Run | `a83db1f` | `8ca04c0` | `94cb35c` |
|---|---|---|---|
| `chaos` | 711, 80, 1,268,885 | 821, 80, 1,125,630 | 931, 80, 1,281,285 |
| `chaos --job operators` | **712, 20, 1,584,595** | **822, 20, 1,452,325** | **712, 20, 2,025,908** and **822, 50, 2,131,626** |
| The same with `--rate 1000` | 712, 50, 259,376, at `d75893f` | 827, 50, 238,216 | Not run |
| `run.py` | 715, 28, 1,489,151 | 825, 12, 328,191 | **935, 15, 319,999** |
| `run.py --at-commit` | 716, 12, 400,418 | 826, 10, 411,196 | 936, 13, 404,803 |
| `run.py --old` | 713, 26, 569,055 | 823, 27, 708,199 | 933, 29, 576,754 |
| `run.py --old --stopped` | 714, 20, 529,926 | 824, 23, 544,763 | 934, 23, 593,340 |

The same programs were run again at `e6339a3`, this time with knowledge of the engine's code, on one VM of eight cores each. All outputs were right.

| Run | Faults | Inputs acknowledged | Verdict |
|---|--:|--:|---|
| `chaos --seed 1043 --faults 40` | 40 | 706,169 | Passed |
| `run.py --seed 1041 --rate 1500 --seconds 180` | 18 | 409,087 | Passed. A move took p99 from 300 to 372 ms |
| `run.py --seed 1042 --rate 2000 --calm 0 --transactions --at-commit --seconds 200` | 20 | 439,940 | **Failed** |
| At `1a47dc9`: `chaos --seed 1052 --faults 20` | 20 | 317,301 | Passed |
| At `1a47dc9`: `chaos --seed 1053 --faults 20 --job operators --rate 1000` | 20 | 139,335 | Passed |
| At `1a47dc9`: `run.py --seed 1051 --rate 1500 --calm 1 --seconds 120` | 15 | 307,199 | Passed |

### Failures

**A release without a step was most likely the check's mistake.** In seed 1042, one of 8,593 released tenures matched no step that `moves`
listed. It was an exchange's, and was cut 371 ms before the `rebalance` whose destination was killed and whose source was paused. The check wanted such a
step to have started by the cut, but an exchange's logical time lags the clock. That run's list of steps was not kept, so this is inferred from its
log. The check now matches a bin's releases with its steps in their order. At b3db997 the same command passed with 8,732 released tenures, by the old rule too, and `Doctor`'s
six corruptions of steps were all noticed. The simulator's seed 511819 was [another mistake of matching](simulation.md#sweeps-after-the-fixes-of-020).

**Open: two workers ended without a word.** In the operators job's seed 822 at `94cb35c`, they ended while the job took 118 s to catch up
after 40 faults. Their logs have no error, and end in stalls while timers are rehearsed. The cause is not known. Outputs were right.

**Open: the operators job does not catch up at the default rate on these VMs.** In its three other runs, output had not resumed 120 s after the
first 20 faults, and in both of seed 712 steps stayed pending. At `94cb35c` two workers were 101 and 229 s behind, and 90% busy. Outputs were
right in the end. The runs at a quarter of the rate point to capacity and not to a hang, and do not replace the failed ones.

**Open: promise 4 failed in seed 935.** At 1,500 events/s, p99 went from 250 to 809 ms. One move of 2 s accounts for it, in which the producer's
own p99 was 838 ms. So the log was slow, on a disk that it shared with the store and the workers. Whether the move caused that is not known.

**A store that was put back stopped a bin for good at `a83db1f`.** The bin had just moved, and its new owner was killed before it had written a
checkpoint. The old owner repaired the pack but neither manifest, and the input had been trimmed. `c0518e9` keeps such manifests. The scene has
passed four times since, but it also passed once before that commit, so it does not always hit the case.

**A rolling upgrade left Kafka down for over five minutes** in seed 823, which still kept every promise. A new broker was killed just as the second was
stopped. The third was running 0.1.0 and could not answer them, so both waited, and their advice was to start it or to empty its disk. With no
quorum, it then took five minutes to obey SIGTERM. `94cb35c` changed the message and the manual, and not the wait.

**The harness had faults too,** all but the last in the first round.

- One further run of the store's scenes had a producer with impossible time-outs, sent nothing, and is not counted.
- The store's disk filled at the end of the Brokers run, since SeaweedFS frees space late. `status` said so.
- Two scenes of the Rolling run overlapped, which made them harsher.
- `Doctor` missed its slow scores, which it chose by arrival. It now chooses by when they were due, and at `8ca04c0` all 25 corruptions were noticed.
- At `94cb35c` it noticed 24. It cannot judge the last on a record that already breaks promise 4.

### Not checked

Apart from what `chaos` checks by itself, only the fleet job was run, with under 1 GB of state. Not checked were a Kafka other than Tidewater's,
`replicated` durability, a fourth broker, two brokers going on without the third after a restart, stopped clocks, the refusal of an expiry under
10 s, output that expires after a kill, the values of state after an accepted loss, poison records, codecs, TLS and logins.
No upgrade of the job was checked: `--upgrades` changes `grace`, which 0.2.0 refuses. In long runs the oldest plans are no longer listed, so
releases were not matched with steps.

## Method

```sh
cd testing/outside-check
./run.py RELEASE FOLDER --seed 34412                                 # one machine; host.sh runs it on several
more="--rate 2000 --calm 0 --upgrades spelling --transactions"
./run.py RELEASE FOLDER --seed 52661 $more --at-commit --seconds 300
./run.py RELEASE FOLDER --seed 27390 $more --old EARLIER_RELEASE     # one node at a time; or add --stopped
./run.py RELEASE FOLDER --seed 30593 $more --retention 30 \
    --set checkpoint-interval=200ms --set threads=2 --set cleanup-interval=5s
./run-java RELEASE Doctor FOLDER ../../fleet/src/test/resources/golden
```

- **Clients.** Kafka's Java producer, with its defaults, sends for 20,000 uneven vehicles. 3% of records go to a random
  lane, 0.5% are bad, and 10% have a device time up to 30 s off. A `read_committed` consumer reads all five sinks.
  Every acknowledgement and output is recorded, and the topics are read again at the end.
- **Calm.** After a round to warm up, 10 s of steady state alternate with 10 s of drains and rebalances, back to back.
- **Moves.** Then come overlapping drains, rebalances, named moves, moves timed for a window's closing, paused and
  cancelled plans, and the autopilot, about one command a second.
- **Faults on one machine,** at 8,000 events/s: SIGKILL and SIGSTOP of workers (also at a closing, or with a step
  pending), the leader, both coordinators, and one or two brokers. SIGTERM of workers. All workers stopped for 12 to
  22 s, so that bins move in a backlog. Everything killed.
- **Faults on 11 virtual machines,** at 3,000 events/s, with Garage in a synchronous folder as the store. Each run cut
  the power of a worker, a broker, the store and a coordinator in turn, and twice of all ten servers, dropping unsynced
  writes. Each had five partitions of 8 to 10 s, one of them one-way and one between brokers.
- **Trimming.** A consumer copies the input as it comes, and the history is read every 3 s and pieced together. Faults
  wait until every input lane and ledger has lost its start. A tenure that has ended must never change, nor vanish within
  `input-retention`, and `owners --history` must say that some are gone.
- **Faults at a commit.** Once `moves` shows that a step waits for its release, its destination is killed or paused, and so
  is the leader, up to 2 s later. Three times in four, the source or two brokers are paused too, to hold the release up.
- **New nodes.** The cluster starts as `9b4b55e`. Amid the other faults, and with steps pending, its nodes are replaced one at a time with the
  coordinators last (*rolling*), or by `down` and `up` (*stopped*).
- **Job upgrades** change `grace` again and again. The model takes each lane's switch from the upgrade records in the input, which must match `versions`.
- **Transactions.** A second producer commits 55% of its transactions, aborts 40% and abandons 5%. Some stay open for 4 s.
- **The checker's own test.** Its model gives the golden outputs. `Doctor` corrupts a record in up to 27 ways, such as a lost
  input, a flipped bit in each sink or overlapping tenures, and each is noticed under the right claim.

Settings are the defaults, so `synced`, with 10 s windows. The one machine was 12 processors of a shared one, or 16
from `0bb0eac` on, with a shared disk. In those runs, a cut of all ten servers went role by role within about 3 s.
*Tight* is `standbys=1`, `threads=2` and `worker-memory=400m`.

## Runs

Every output in this table equalled the model's, no send was in doubt, and no node stopped by itself.

| Commit, seed | Where | Inputs | Outputs | Tenures | Steps: completed, rolled back | Longest wait for a score | Claims broken |
|---|---|--:|--:|--:|---|--:|---|
| `d855802`, 1 | One machine, a trial at 2,000 events/s | 169,983 | 275,085 | 25,780 | 820, 2 | 22 s | None; see the harness's faults |
| `d855802`, 6011 | 11 machines | 1,079,295 | 1,669,050 | 18,878 | 383, 169 | 68 s | Boundary, steps |
| `c5875a7`, 4127 | One, 41 faults | 2,666,239 | 3,624,854 | 31,633 | 732, 65 | 38 s | Boundary, steps |
| `c5875a7`, 7309 | 11 machines | 1,128,703 | 1,746,597 | 16,422 | 375, 201 | 66 s | Boundary, steps |
| `f801356`, 9203 | One, tight, on tmpfs, 31 faults | 2,673,407 | 3,631,365 | 36,711 | 2,115, 45 | 21 s | Boundary, steps, promise 4 |
| `c174960`, 8821 | 11 machines | 1,031,167 | 1,597,999 | 16,526 | 364, 206 | 42 s | None |
| `dc3d844`, 56093 | One, 31 faults | 2,553,599 | 3,473,085 | 34,208 | 800, 40 | 48 s | Promise 4 |
| `0a89327`, 1 | One, a trial at 2,000 events/s | 223,999 | 362,075 | 18,007 | 471, 19 | 26 s | None |
| `0bb0eac`, 56093 | One, 34 faults | 2,687,487 | 3,658,473 | 29,791 | 703, 74 | 49 s | None |
| `0bb0eac`, 9203 | One, tight, on tmpfs, 34 faults | 2,719,487 | 3,693,721 | 23,750 | 1,092, 118 | 27 s | None |
| `0bb0eac`, 68417 | One, on tmpfs, 31 faults | 2,713,599 | 3,686,661 | 30,964 | 812, 84 | 52 s | None |
| `0bb0eac`, 30593 | One VM of 8 processors, on tmpfs, trimmed, 31 faults | 1,059,327 | 1,723,617 | 31,862, of which 23,861 trimmed | 2,117, 356 | 48 s | None |
| `0bb0eac`, 47251 | 11 machines | 1,421,823 | 2,210,775 | 13,382 | 868, 711 | 166 s | **Held at the cut** |
| `09e71e9`, 52832 | One, on tmpfs, 33 faults | 2,609,151 | 3,546,885 | 29,964 | 745, 85 | 71 s | None |
| `09e71e9`, 47251 | 11 machines | 1,462,783 | 2,292,931 | 11,640 | 504, 655 | 103 s | None, but **not settled in two minutes** |
| `3adda41`, 34412 | One, on tmpfs, 31 faults | 2,627,071 | 3,565,366 | 28,447 | 681, 30 | 25 s | **Moves end** |
| `3adda41`, 47251 | 11 machines | 1,182,207 | 1,866,239 | 15,419 | 1,022, 521 | 68 s | None |
| `82cd23d`, 34412 | One, 21 faults | 1,966,079 | 2,718,781 | 5,854 | 12, 49 | 251 s | None |
| `8cdf3ff`, 71903 | One, 10 at commits, transactions, 1 upgrade | 344,433 | 546,366 | 10,133 | 142, 45 | 10 s | None |
| `8cdf3ff`, 18244 | One, rolling, 25 faults | 555,263 | 903,290 | 15,470 | 180, 29 | 37 s | None |
| `8cdf3ff`, 60517 | One, stopped, 14 faults, transactions, 2 upgrades | 413,785 | 663,449 | 6,835 | 35, 17 | 95 s | None |
| `0c20320`, 88126 | One, 23 at commits, transactions, 14 upgrades | 718,369 | 1,141,864 | 20,962 | 434, 121 | 12 s | None |
| `1e6dac9`, 34412 | One, 20 faults | 1,939,199 | 2,686,205 | 9,409 | 92, 23 | 115 s | None |
| `1e6dac9`, 45078 | One, 29 faults, transactions, 14 upgrades | 1,195,022 | 1,775,976 | 12,611 | 168, 78 | 79 s | None |
| `1e6dac9`, 27390 | One, rolling, `standbys=1`, 24 faults, transactions, 9 upgrades | 618,685 | 996,437 | 11,514 | 95, 47 | 86 s | None |
| `bde1a08`, 52661 | One, 18 at commits, 13 upgrades | 612,863 | 990,212 | 20,540 | 280, 111 | 11 s | None |
| `bde1a08`, 93815 | One, 19 faults | 2,120,191 | 3,003,163 | 8,359 | 85, 48 | 105 s | None |
| `bde1a08`, 30593 | One, trimmed, 18 faults, transactions, 9 upgrades | 1,094,640 | 1,761,945 | 26,283, of which 19,201 trimmed | 1,599, 217 | 136 s | **Gone before its time** |
| `16f0b89`, 14736 | One, stopped, 11 faults, transactions, 5 upgrades | 370,034 | 593,060 | 6,513 | 113, 50 | 54 s | None |
| `b9c87c5`, 47251 | 11 machines | 1,275,647 | 2,026,068 | 14,326 | 797, 540 | 85 s | None |
| `b9c87c5`, 34412 | One, 34 faults | 2,620,415 | 3,562,275 | 29,375 | 679, 34 | 27 s | None |
| `b9c87c5`, 30593 | One, trimmed, 21 faults, transactions, 10 upgrades | 1,034,840 | 1,656,234 | 29,370, of which 21,311 trimmed | 1,722, 239 | 38 s | None |
| `b9c87c5`, 52661 | One, 24 at commits, transactions, 23 upgrades | 729,182 | 1,152,882 | 24,157 | 442, 86 | 10 s | None |
| `b9c87c5`, 27390 | One, rolling, `standbys=1`, 26 faults, transactions, 12 upgrades | 701,349 | 1,124,764 | 17,255 | 124, 64 | 53 s | None |
| `b9c87c5`, 14736 | One, stopped, 14 faults, transactions, 11 upgrades | 362,927 | 583,067 | 7,743 | 91, 36 | 38 s | **Moves end** |
| `b9c87c5`, 61483 | One, 33 faults | 2,775,807 | 3,768,047 | 32,597 | 687, 88 | 46 s | None |
| `4df396c`, 47251 | 11 machines | 1,036,543 | 1,787,191 | 17,229 | 1,057, 390 | 85 s | None |
| `4df396c`, 34412 | One, 31 faults | 2,642,687 | 3,588,818 | 34,013 | 863, 58 | 40 s | None |
| `4df396c`, 30593 | One, trimmed, 23 faults, transactions, 13 upgrades | 903,434 | 1,443,026 | 24,928, of which 13,635 trimmed | 1,619, 238 | 59 s | None |
| `4df396c`, 52661 | One, 26 at commits, transactions, 24 upgrades | 732,254 | 1,155,566 | 23,638 | 421, 94 | 9 s | None |
| `4df396c`, 27390 | One, rolling, `standbys=1`, 27 faults, transactions, 14 upgrades | 577,894 | 927,641 | 14,348 | 143, 53 | 33 s | None |
| `4df396c`, 14736 | One, stopped, 15 faults, transactions, 11 upgrades | 365,935 | 585,292 | 8,969 | 126, 34 | 37 s | None |

From `82cd23d` on, runs on one machine were on tmpfs. Up to `16f0b89` they ran two at a time on 12 processors, at a load average of 40 to 140, and
did not judge promise 4. Seed 34412 was run twice then, because its first run hardly moved a bin. From `b9c87c5` on, seeds 34412 and 61483 had
16 processors and the others eight. Those two and 93815 sent 8,000 events/s, 45078 sent 4,000 and the others 2,000.
In seed 30593 from `bde1a08` on, 2,600 extra switches of the autopilot filled the cluster's ledger, so that it was trimmed sooner.
The first two runs at commits did not hold the release up, and all 33 of their steps completed.

Each later run of seed 47251 had other VMs, and faults pieced together from the earlier logs. Their times agree within about 4 s, but the
sides of the partitions are inferred. The one that cuts off a coordinator hit the leader at `b9c87c5`, and the standby at `4df396c`.
The load goes on until a run has settled, so the inputs differ.

A trial of 15 s on the 11 machines, with no faults, passed. A trial of trimming was stopped before its faults to free the
machine.

| `chaos --faults 100` | Inputs | Outputs | Result |
|---|--:|--:|---|
| `d855802`, seed 195052 | 748,089 | 1,082,930 | **Failed:** workers stopped by themselves nine times. Outputs were right. |
| `dc3d844`, seed 740221 | 630,637 | 914,650 | Passed |
| `0bb0eac`, seed 384671 | 705,169 | 1,022,374 | Passed |

`chaos --seed 13 --faults 28 --at-once 1` passed at `0bb0eac`. None of its nine killed workers took over 2.0 s, where
[some had taken 6 s](chaos.md#runs) before `e8c596d`.

## Claims

| Claim | What the record must show | Verdict |
|---|---|---|
| Promise 1 | Each acknowledged input is in the log at its offset and time, and nothing else is. A misplaced one is forwarded, and counts once | Holds, also through power cuts |
| Promise 2 | Four sinks equal the model key by key, in order, and the rejects as a multiset. A key stays in one partition | Holds |
| Promise 3: one owner | Tenures tile. Ordinals have no gap, generations never go back, and each output lies in its tenure or fills in after a fence | Holds by generation and ordinal. A millisecond can have two owners |
| Promise 3: moves end | No step stays pending, a completed step's bins reached its destination, and every release has a step | Failed at `3adda41`. Holds since `82cd23d`, but not for steps that `9b4b55e` ended |
| Held at the cut | Unless a step fell back, its destination had all its bins at its cut | Failed on 11 machines at `0bb0eac`. Holds since `09e71e9` |
| Upgrading the nodes | All of these, from `9b4b55e`, rolling and stopped | Holds, but for [one such step](#open) |
| Upgrading the job | Each version is in every lane. Outputs follow the newest one that has begun, also in a replay | Holds |
| Transactions | Committed inputs count once. Aborted ones are not scored, rejected or forwarded | Holds |
| Settling | Two minutes after the faults end, every worker is alive and no step is pending | Failed on 11 machines at `09e71e9`. At `4df396c`, the last step ended after 6 s there, and within 18 s on one machine |
| Trimming | All the above after a trim, through new leaders, returning workers and restarts of everything | Holds |
| Promise 4 | The p99 of scores that were due during moves is at most twice the steady one | Held in every calm phase from `0bb0eac` on; not in every earlier one |
| Promise 5 | The live consumer got exactly what the sinks hold, and every input was answered | Holds |
| No node stops by itself | Every process that was not killed still runs | Failed on `d855802` |

Not checked: TLS, SASL, a rolling upgrade from `df4e324` or on separate machines, an upgrade of a job's code, a lane that hears of an upgrade
late (none did), bridges, `replicated` durability, fencing by transaction, trimming with S3 or power cuts, full or damaged disks, a damaged store, clock
steps, inner layouts of state files, joins, sessions, `orderBy`, `JobTester`, NEXMark, the dashboard, `demo`, `test`, and the figures for speed and scale.
Nor are the limits on how long a late owner keeps a bin or a takeover stays unlisted, or when exactly a fallen-back step's other bins arrived. State was under 1 GB.

## Promise 4

Every calm phase that was recorded:

| Commit | Where | Steady p99, ms | Moving p99, ms | Ratio |
|---|---|--:|--:|--:|
| `c174960` | tmpfs | 9.4 | 12.4 | 1.3 |
| `c174960` | tmpfs | 9.7 | 12.1 | 1.2 |
| `dc3d844` | tmpfs, 1,000 events/s | 10.9 | 17.8 | 1.6 |
| `f801356` | tmpfs, tight | 12.5 | 30.6 | **2.4** |
| `dc3d844` | tmpfs, tight | 17.9 | 44.0 | **2.5** |
| `d855802` | Shared disk, 2,000 events/s | 77 | 98 | 1.3 |
| `c5875a7` | Shared disk | 643 | 580 | 0.9 |
| `dc3d844` | Shared disk | 151 | 389 | **2.6** |
| `d855802`, `c5875a7`, `c174960` | 11 machines | 547, 351, 627 | 449, 331, 609 | 0.8 to 1.0 |
| `0a89327` | tmpfs, 2,000 events/s | 14.1 | 16.8 | 1.2 |
| `0bb0eac` | tmpfs | 14.1 | 22.0 | 1.6 |
| `0bb0eac` | tmpfs, tight | 51.7 | 61.0 | 1.2 |
| `0bb0eac` | tmpfs, tight, with no faults after it | 61.7 | 59.5 | 1.0 |
| `7b0da5b` | The same, straight afterwards | 49.0 | 60.9 | 1.2 |
| `0bb0eac` | Shared disk | 103 | 111 | 1.1 |
| `0bb0eac` | 11 machines | 522 | 381 | 0.7 |
| `09e71e9` | tmpfs | 10.9 | 14.3 | 1.3 |
| `09e71e9` | 11 machines | 898 | 833 | 0.9 |
| `3adda41` | tmpfs | 16.3 | 20.6 | 1.3 |
| `3adda41` | 11 machines | 695 | 625 | 0.9 |
| `b9c87c5` | tmpfs, two runs | 18.2, 14.7 | 25.1, 21.5 | 1.4, 1.5 |
| `b9c87c5` | 11 machines | 1,301 | 1,325 | 1.0 |
| `4df396c` | tmpfs | 9.7 | 11.3 | 1.2 |
| `4df396c` | 11 machines | 749 | 736 | 1.0 |

The tight steady state was over twice as slow as in [the runs of `7b0da5b`](small-moves.md#after), so it was measured again,
and so was that commit. It was now as slow, which points to the machine and not to a later change.

Where the steady p99 is hundreds of milliseconds, a pass says little. In `dc3d844`'s failure on disk, the log itself was slow: the producer's p99 rose from 185 to 344 ms
in the third round, whether from the moves' copying or other work. Tight settings have [an entry of their own](small-moves.md).

## Open

**A wrong result that `9b4b55e` recorded for a step stays wrong after an upgrade.** In seed 14736 at `b9c87c5`, a drain's step 8.1 took bins 881 and 922
from one worker to another just as all workers were paused. The leader was killed, and its successor listed the step as rolled back, since "the bins have gone
to another worker": its own destination. That was 8 s before the first node was replaced, and it looks like [the fault that was fixed since](step-results.md).
Ownership and outputs were right. The rule was not changed. The same seed passed at `4df396c`, but a seed does not fix the timing, and no change was aimed at this. Such a result is now [shown as unconfirmed](bugs/K1-36.md).

**Recovery on 11 machines still takes over a minute.** All five runs were of seed 47251, and workers logged time-outs of the store in the first four.

| Commit | Longest wait for a score | The last step ended |
|---|--:|---|
| `0bb0eac` | 166 s | 17 s inside the limit of two minutes after the faults |
| `09e71e9` | 103 s | 17 s past it, so the run **failed** |
| `3adda41` | 68 s | 72 s inside it |
| `b9c87c5` | 85 s | 38 s inside it |
| `4df396c` | 85 s | 114 s inside it |

The last two waits are longer than in [the runs that followed the cure for an overloaded store](slow-store.md#on-11-machines). At `4df396c` the clients
ended 106 s after the last step, where they had taken under 50 s in the two runs before. They wait for 16 s without an output, so outputs may have lagged
well after the steps had ended. The times of the outputs were not kept, so neither that nor when the longest wait fell is known.

**The longer wait for a write has not been exercised on separate machines.** At `b9c87c5`, writes to the store began to time out 75 s after the last restart,
and `status` still reported that for every writer at the end, 90 s later. At `4df396c` checkpoints resumed: the store took new blocks after the last restart, and
the final `status` showed no problem. But no worker logged a time-out in that run, so [the fix](slow-store.md#writes-that-never-finish) cannot be credited.
Its steady p99 was also little over half that of `b9c87c5`, which may be its VMs. The check itself does not ask that checkpoints resume.

**No fault was aimed at a scan that waits for a copy that never loads,** which `b2efd5d` limits to 30 s.

**On overloaded processors, a score waited up to 251 s.** Nodes took 20 s to start, so faults followed each other with little time to
recover. The record cannot tell how much of the wait is the engine's.

**A fenced tenure's count of outputs can still be too low,** in the cases that the API's page gives. At `b9c87c5` that left out 1,409 outputs
in the trimmed run and 1,634 in the rolling upgrade, and none in the other five. At `4df396c` it left out 7,567 in the rolling upgrade, and none in the other five.

## How strict the checker is

`c174960` eased two rules: an owner whose handoff fell back could send at its `toMs`, and any tenure of the destination could touch a step's cut.
That checker still failed seeds 6011 and 7309, but missed six of seven new corruptions, which `Doctor` now has. So tenures must tile in ordinals too,
all of a step's bins must arrive by its cut and one exactly at it, and each release needs a step of its own. **The first drafts of these rules failed every
full run that they saw.** They asked for more than the manual gives, and were corrected. The same records were then checked again.

- They wanted each bin to arrive exactly at the cut, but a step shows only one of its cuts. This failed seeds 56093, 9203, 68417 and 30593.
- They wanted every rolled-back step to leave its bins alone. A takeover may divert them if the destination is evicted, as with 18 bins in seed 9203.
- They held fenced tenures to their `toOrdinals`. Since `8cdf3ff` the manual promises that but for outputs up to `checkpointedMs`, and the checker asks for just that.

Three things changed for `b9c87c5`:

- A late owner's timers may no longer be fired by its successor. The manual has dropped that exception.
- A trimmed tenure is judged by when it was last seen lasting, if that is after its `toMs`, and never by a time before the run. A `toMs` of 0 had been
  taken for "lasting", which failed seed 30593 at `bde1a08`.
- The last look at `moves` and `owners` is repeated if the leader begins a plan of its own. A pending step of any earlier plan fails.
  Seeds 47251 and 34412 began without that last condition, but no run had to look twice.

## What turned up earlier

**A step's cut did not have to be a time at which its destination had the bins.** In seed 47251 at `0bb0eac`, takeovers completed 18 steps, and the
destinations lost 126 of those bins again before the cut that was shown. Since `09e71e9` such a step is shown as fallen back. The rule, `HELD_AT_CUT`, is unchanged.

**A handoff that fell back in the agreed millisecond was shown as on time,** in [a run with a slow store](slow-store.md#on-11-machines). `991d806` fixed it.

**`moves` did not account for one release.** In seed 34412 at `3adda41`, a worker released 31 bins just before two brokers were killed,
the destination was evicted and the leader changed. The step was shown as rolled back, and as started 12 s after the release. Outputs and
ownership were right. [A step's result is now kept in the ledger](step-results.md), and the checker was not changed for it.

**Workers crashed while loading state.** All nine stops in seed 195052 were a `NoSuchElementException` in `Preload`.
None came in any run after `74d5a66`.

**A step that moved some of its bins was shown as completed for all.** When another plan or a takeover had taken a bin
elsewhere, `moves` still listed it under `COMPLETED`. In seed 6011, 119 bins were not with the step's destination at its
cut. Overlapping plans were enough, with no failure. Since `ba1255a`, those bins are listed as rolled back.

**A handoff that falls back can split a millisecond.** In four runs, 168 scores had exactly the `toMs` of such a tenure. They stayed in order,
with no gap or repeat. That is by design, and the manual now says so.

**The harness had two faults.** It expected a misplaced record whose key is not UTF-8 to be forwarded. The engine rejects
it where it lies, as the golden outputs do, and the trial passed when its record was checked again. And a first run of
seed 4127 was abandoned, because the harness's working directory was removed and it could not restart nodes.

## Earlier checks

A throwaway script on kcat, with its own model, checked `540f11e` and `dbfdea2` at 300 events/s while nodes were killed
and paused in a drain. All 125,682 and 115,477 outputs were right. These claims were checked then, and not again.

| Claim | How checked | Verdict |
|---|---|---|
| A handoff happens at the agreed time | `move --at`: the cuts and the new tenures' `fromMs` were that millisecond. A past time is refused | Holds |
| `--start`, `rebalance --save`, `plan apply` | No step started early | Holds |
| `plan pause`, `resume`, `cancel` | A paused plan stayed put past its start time, and finished when resumed. Cancelling rolled back every step | Holds, for steps not yet started |
| `drain`, `undrain`, `rebalance --dry-run`, `autopilot`, `node start`, `node stop`, `key` | Each run under load | Holds |
| `down` and `up` resume; other lanes or parameters are refused | Run | Holds |
| `up --kafka`, and `--store` with a path or `file://` | The payments example ran beside the fleet job, on its brokers, and gave the expected total | Holds |
| A store is for one job; `up` refuses a lost one | Another job's store, a different store and a missing one were refused | Holds |
| `cluster.json`, `status --json`, `moves --json`, `owners --history --json`; `--dir`, `--config`, `--api` | Read by scripts | Holds |
| The API's 400, 401, 404 and 405; open probes; a standby's metrics; `api` outlives the leader | curl | Holds |
| Loopback only; workers listen on nothing; files for their owner; no token in logs or command lines | `ss`, `stat`, `grep` | Holds |
| A node refuses a password in `--set` | Run | Holds. `up --set` takes it and writes it to the file, as the page now says |
| The `tw` header, and ordinals with no gap in each bin and sink; the origin header | Decoded on every record | Holds |
| Topics, the job record's fields, ledger keys and types, the store's names, files' version bytes | kcat, `xxd` | Holds |
| An upgrade takes over the state; one that does not fit is refused | `grace` changed, and `verify` passed. Another `window` and an unknown parameter were refused | Holds |
| Exit codes 1 and 2 | Wrong arguments | Holds |

**A coordinator stopped in seed 70419,** 0.7 s into a pause, with every result right. The shell that had started the run ended in that second, so we
infer SIGHUP. The same seed passed under `setsid`, which the manual now says to use.

**A second directory for a running job was not refused.** Its coordinator took the lead for 2 s, and results stayed right.
`up` now refuses a new directory while the job has a leader.

**`drain --wait` showed a rolled-back plan as finished.** Its bar now counts the steps that rolled back.

## The model for 0.4.0

The model dated a misplaced event by its copy, which is [core-1](bugs/core-1.md), so it failed a right run 11,598 times. It now takes the time of the original's place if the copy
is of the fourth rules. The same record, of 1,171,402 outputs, then had no fault. `run.py` no longer demands totals, since the fleet job combines none. `own-jobs/totals.py` checks those.
