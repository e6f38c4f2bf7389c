# Checking the claims from outside

`chaos` and `verify` share a reference run and a header decoder with the product. A mistake in either would pass both.
So the claims of the README and the manual were listed without reading the engine's code, and checked by
[a harness](../experiments/outside-check) that has none of Tidewater's classes on its class path.

No acknowledged input was lost, and no output was wrong. The check found a crash and a false report of moves, both now
fixed, and a gap in the manual. **Promise 4 failed in three of eleven runs.** Two of those have since been
[explained and fixed](small-moves.md); the third did not recur.

## Method

```sh
experiments/outside-check/run.py RELEASE FOLDER --seed 56093   # one machine; host.sh runs it on several
experiments/outside-check/run-java RELEASE Doctor FOLDER fleet/src/test/resources/golden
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
- **The checker's own test.** Its model gives the golden outputs. `Doctor` corrupts a record in 16 ways, such as a lost
  input, a flipped bit in each sink or overlapping tenures, and each is noticed under the right claim.

Settings are the defaults, so `synced`, with 10 s windows. The one machine was 12 processors of a shared one, with a
shared disk. *Tight* is `standbys=1`, `threads=2` and `worker-memory=400m`.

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

| `chaos --faults 100` | Inputs | Outputs | Result |
|---|--:|--:|---|
| `d855802`, seed 195052 | 748,089 | 1,082,930 | **Failed:** workers stopped by themselves nine times. Outputs were right. |
| `dc3d844`, seed 740221 | 630,637 | 914,650 | Passed |

## Claims

| Claim | What the record must show | Verdict |
|---|---|---|
| Promise 1 | Each acknowledged input is in the log at its offset and time, and nothing else is. A misplaced one is forwarded, and counts once | Holds, also through power cuts |
| Promise 2 | Four sinks equal the model key by key, in order, and the rejects as a multiset. A key stays in one partition | Holds |
| Promise 3: one owner | Tenures tile. Ordinals have no gap, generations never go back, and each output lies in its tenure or in an exception that the manual gives | Holds by generation. A millisecond can have two owners |
| Promise 3: moves end | No step stays pending, and a completed step's bins reached its destination | Failed until `ba1255a` |
| Promise 4 | The p99 of scores that were due during moves is at most twice the steady one | **Not in every run** |
| Promise 5 | The live consumer got exactly what the sinks hold, and every input was answered | Holds |
| No node stops by itself | Every process that was not killed still runs | Failed on `d855802` |

Not checked: TLS, SASL, trimming, full disks, clock steps, producers' transactions, inner layouts of state files, joins,
sessions, `orderBy`, `JobTester`, NEXMark, the dashboard, `demo`, `test`, and the figures for speed and scale. Nor is it
checked that a rolled-back step left its bins alone. State was under 1 GB.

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

Where the steady p99 is hundreds of milliseconds, a pass says little. In the failure on disk, the producer's own wait for
acknowledgements had a p99 of 84, 78 and 185 ms in the steady spans, and 89, 90 and 344 ms in the moving ones. So the
log itself was slow in the third round. The record cannot tell whether the moves' copying or other work slowed the disk.
The cause with tight settings, and later runs, have [an entry of their own](small-moves.md).

## What turned up

**Workers crashed while loading state.** All nine stops in seed 195052 were a `NoSuchElementException` in `Preload`.
None came in any run after `74d5a66`.

**A step that moved some of its bins was shown as completed for all.** When another plan or a takeover had taken a bin
elsewhere, `moves` still listed it under `COMPLETED`. In seed 6011, 119 bins were not with the step's destination at its
cut. Overlapping plans were enough, with no failure. Since `ba1255a`, those bins are listed as rolled back.

**A handoff that falls back can split a millisecond.** In four runs, 168 scores had exactly the `toMs` of a released
tenure, which the manual allowed only for fenced ones. All were of handoffs that fell back. That is by design, and the
API's page now says so. Read to the letter, promise 3 does not hold at such a boundary: in the last run, a bin's outputs
in one sink changed generation within a millisecond 8 times. They stayed in order, with no gap or repeat.

**The checker was eased twice,** in `c174960`, after the manual had changed. It allows that boundary, and it accepts a
completed bin that had reached the destination earlier by another way. It still fails the records of seeds 6011 and
7309, for 119 and 34 bins.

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

**A coordinator stopped in seed 70419.** Every result was right, but the run failed with "coordinator-1 stopped by
itself". Its log had no error, only an orderly stop 0.7 s into a pause of 4.3 s, when it should not have been running at
all. The shell that had started the run in the background ended in that second. `chaos` keeps its nodes in its own
process group. A small program with one stopped and one running child, started the same way, showed the cause: when
the shell ended, the stopped child alone got SIGHUP. The signal to the coordinator itself was not recorded, so that
last step is inference. The same seed on the same commit, started once more under `setsid`, passed. Both runs are in the
results, and the manual now says to use `setsid`.

**A second directory for a running job is not refused.** With the same job, Kafka and store, its coordinator took the
lead, and lost it again after 2 s. Its `up` was still waiting when it was stopped
after two minutes. Both script runs include this, so the results stayed right. `up` now refuses a new directory while
the job has a leader, which `EndToEndTest` checks.

**`drain --wait` can show a rolled-back plan as finished.** With the destination killed, its bar read "5 of 5 steps,
370.9 KiB of 370.9 KiB, finished" for a plan whose five steps had rolled back. It did wait until the next plan had
emptied the worker. The bar now counts the steps that rolled back.
