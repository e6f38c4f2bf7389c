# Checking the claims from outside

`chaos` and `verify` share a reference run and a header decoder with the product. A mistake in either would pass both.
So the claims of the README and the manual were listed without reading the engine's code, and checked in two ways, on
one overloaded 32-core machine. Speed was not judged.

- **Chaos:** runs with new seeds. Their counts are in [the guarantees](../docs/guarantees.md#results).
- **Script:** a throwaway Python check that uses kcat and the command line alone. It has its own
  Protobuf reader, partitioner, model, windows and header decoder, written from the job's definition.

The script sent 300 events a second for 400 unevenly busy vehicles. 5% used librdkafka's partitioner, 0.6% were bad, and
10% had a device time up to 30 s off. Meanwhile a drain's source and its destination were each killed and each paused
with steps pending, the commands below were run, and the whole cluster went down and up.

| Commit | Inputs | Forwarded (repeated copies) | Outputs equal to the script's | Tenures: released, fenced |
|---|---|---|---|---|
| `540f11e` | 90,450 | 3,845 (50) | All 125,682 | 590, 503 |
| `dbfdea2` | 82,620 | 3,513 (48) | All 115,477 | 773, 468 |

Commit `c90adf5`, which has a later change to failure detection, got one chaos run and no script run.

## Claims

| Claim | How checked | Verdict |
|---|---|---|
| Promise 1: an acknowledged input counts once | Chaos. Script: the log holds exactly what kcat sent, and each vehicle's `count` runs from 1 to n | Holds |
| Promise 2: order, and equality with a single-machine run | Chaos. Script: four sinks equal its model key by key, with `time_ms` never decreasing; the rejects are equal as a multiset | Holds |
| Promise 3: one owner at a time | Chaos. Script: tenures tile, and every output's generation and time lie in one | Holds; see the boundary below |
| Promise 3: a move completes or rolls back | Chaos. Script: killing or pausing a destination rolled its steps back, and a new plan finished the drain | Holds |
| Promise 4: p99 during a move | | Not checked: it needs a quiet machine |
| Promise 5: failures delay, but results are right | Chaos, script | Holds |
| No node stops by itself | Chaos | Failed once, from a signal; see below |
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
| TLS, SASL, S3, trimming, many machines, power cuts, full disks, inner layouts of state files, joins, sessions, `orderBy`, `JobTester`, NEXMark, the dashboard, `demo`, `test` | | Not checked here |

## What turned up

**A coordinator stopped in seed 70419.** Every result was right, but the run failed with "coordinator-1 stopped by
itself". Its log had no error, only an orderly stop 0.7 s into a pause of 4.3 s, when it should not have been running at
all. The shell that had started the run in the background ended in that second. `chaos` keeps its nodes in its own
process group. A small program with one stopped and one running child, started the same way, showed the cause: when
the shell ended, the stopped child alone got SIGHUP. The signal to the coordinator itself was not recorded, so that
last step is inference. The same seed on the same commit, started once more under `setsid`, passed. Both runs are in the
results, and the manual now says to use `setsid`.

**A fenced tenure includes its `toMs`.** In the second script run, 275 outputs had exactly their tenure's `toMs`, which is
also the successor's `fromMs`. All were from fenced tenures, and no bin had outputs of two generations in one
millisecond. A checker that reads every tenure as half-open would report them. The API's page now gives the rule.

**A second directory for a running job is not refused.** With the same job, Kafka and store, its coordinator took the
lead, and lost it again after 2 s. Its `up` was still waiting when it was stopped
after two minutes. Both script runs include this, so the results stayed right. `up` now refuses a new directory while
the job has a leader, which `EndToEndTest` checks.

**`drain --wait` can show a rolled-back plan as finished.** With the destination killed, its bar read "5 of 5 steps,
370.9 KiB of 370.9 KiB, finished" for a plan whose five steps had rolled back. It did wait until the next plan had
emptied the worker. The bar now counts the steps that rolled back.
