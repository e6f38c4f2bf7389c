# Rolling out a new jar

## The problem

A node exited unless its jar was the one that the job was created with. So every image had to carry that jar for good, the usual rollout of a new image could not start, and the chart never upgraded a job.

## Options

Later versions were in the store already, named by their SHA-256. The job's record has only the first jar's fingerprint, which leaves out dates and the manifest.

| Option | Verdict |
|---|---|
| Amend the record with the jar's SHA-256 | It needs a new format, and a loss in Kafka could take it back. |
| Search the store's jars for the fingerprint | Each start would read every version. |
| **Name the store's copy by the fingerprint** | Chosen. The name still vouches for the bytes, so the code that mends versions mends this too, and an existing job gains it when a coordinator starts. |
| Have a node that finds a new jar upgrade the job | Old and new pods run side by side, and each would bring its own version back. |

Only coordinators look after that copy. Otherwise 400 workers would each read it every ten minutes.

## Traps

- Release 0.6.0 demanded that the configuration name the first jar and parameters. The new chart would thus have taken every upgraded job back to its first version. `apply` leaves such a job alone while its newest version was made by an earlier release.
- An argument stays in Helm's values, so `--drop-state` would drop that state at each release. `apply` does not have it.
- A savepoint of a job with a `job-name` holds a jar with the other name. A restore therefore keeps the name by default, as it does the sizes.

## Checked from outside

`experiments/rollout/Rollout.java` does what the chart does, with an unpacked release and a producer that never stops. It replaces the nodes with a new image before and after `apply`,
has the store lose the first jar, kills a worker, resizes, rolls back, and restores under nodes that have a later jar or none. It checks every output against the input. No kubelet was involved.

Its first whole run passed with 35,329 inputs.

`experiments/rollout/during-moves` applied a jar of 100 MB while a stage's bins went to and fro, and then restarted a worker. Each of 8,741 inputs had one result, and `verify` passed.

`apply` first waited for its version to run, always. A lane records a version only with its next checkpoints, so a test whose worker never takes any waited for good. Waiting is now an option, as for `upgrade`.

## In the simulator

The command blocks, and the simulator has neither jars nor images. So the run with everything shares only the command's decision, which is `Release`, and the leader's side.
Two rivals give it about once a second through all events and faults, and each command arrives up to 3 s after the versions were read. Some upgrades come during moves, and some kill the leader. Each edition must become one version.

The 24 seeds from 1030000000 on and the 12 from 1530000000 on passed. All had an upgrade, 22 a resize, 14 a restore and 26 a loss. The first finds both planted faults.

## What it costs

`experiments/rollout/cost` applies jars of random files of 5 kB to a job with one worker of 1 GB. These are seconds of processor time in two rounds, on a machine whose load was three times its cores.

| Jar | The command, for a new jar | The nodes meanwhile | The command, for the same jar |
|---|--:|--:|--:|
| 10 MB in 2,000 files | 9.0, 9.2 | 4.9, 2.9 | 7.4, 9.1 |
| 100 MB in 20,000 files | 10.0, 10.2 | 7.2, 6.1 | 10.1, 9.6 |

Most of the command's time does not depend on the jar. A node holds a jar in its heap while it fetches it, and jars of over 100 MB were not tried.
