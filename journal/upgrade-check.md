# Checking upgrades from every release

## The problem

Each change of 0.5.0 had been tried on an old job by itself, and mostly judged by `verify`, which shares the engine's rules. Nothing showed that the changelog's steps take a whole job across.

## The check

`experiments/upgrades/run NEW OLD...` has each old release create the fleet job, and a job that is compiled against that release. The latter has a source with misplaced records, a bridge,
windows with a grace, sessions, a time to live, and JSON and Avro state. Both are upgraded while producers go on, stopped or one node at a time. All workers are killed just after the new rules have begun.
Four more scenes have faults before or during the upgrade.

Comparing sums, as `experiments/migration` does, would miss a window that closes at the wrong time. So a model works out every record, with its time and order. It takes one thing from the output:
the time of a bridged record that was not promised its own timestamp, which it only holds within bounds. Removing or doubling one record in any of the nine sinks makes it fail.

## What the model got wrong

- **A copy that crosses the start of the new rules.** One score of 181,369 had a time 27 ms before the model's. Its misplaced record was copied under the old rules, and the copy landed in a lane that had begun to wait.
  It counted at that lane's time, which lay between its own and its copy's. The manual did not say so, and now does. Both models were changed, and the same record then passed.
- **The answer to a repeated batch** carries the batch's latest timestamp, which the client gives to each record. The model took that for the record's own, and the log showed otherwise.
- **A job that 0.4.0 has run** has that release's added version too, and the model took it for the start of rules 5.

`verify` fails for the misplaced records that releases before 0.4.0 counted late, as that release's changelog says. The check allows those findings and no others.

## The run at 369a91ea

All eight stopped and rolling upgrades passed at the first try, one at a time on four cores. The four scenes with further faults were not run.
The table gives the outputs that were checked, for the fleet job and then for the job with a bridge.

| From | Stopped | Rolling |
|---|--:|--:|
| 0.1.0 | 151,710 and 45,507 | 212,370 and 67,600 |
| 0.2.0 | 182,621 and 53,842 | 236,778 and 75,420 |
| 0.3.0 | 173,681 and 50,724 | 223,785 and 70,444 |
| 0.4.0 | 167,765 and 47,849 | 226,629 and 66,878 |

The bridge of 0.1.0 needs `migrate`, so that job is stopped in the rolling scene too. `verify` passed for the jobs of 0.4.0. For the others it failed, and listed only the old misplaced records described above.

## The run at cc6f4eae

The four rolling upgrades passed, with the same verdicts of `verify`. The other eight scenes were not run. [The list of runs](script-runs.md) has two that were ended halfway, and a failure of the scene `migration` at an earlier commit.

| From | Outputs of the fleet job | Outputs of the job with a bridge |
|---|--:|--:|
| 0.1.0 | 823,238 | 201,125 |
| 0.2.0 | 710,456 | 174,462 |
| 0.3.0 | 541,301 | 109,957 |
| 0.4.0 | 667,214 | 132,827 |
