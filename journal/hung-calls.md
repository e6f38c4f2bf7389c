# Calls that hang

## The problem

In 0.2.0 [a stop](bad-records.md) reached loops and sleeps, but not a thread in native code or at a monitor. Nor did it end a loop whose `catch` we
cannot rewrite. Each owner of the bin hung in turn.

## Options

| Option | Verdict |
|---|---|
| Suspend the thread for good, and start another writer | Rejected by reasoning. Its monitors and native locks stay held, so innocent inputs would hang and be blamed. |
| Exit, and leave a note on disk | Rejected by reasoning. The bins go to a worker that has no note, and a local cluster has no supervisor. |
| Pass the suspect through the leader | Rejected by reasoning. It races the takeover, and a new leader forgets it. |
| **Record the call in the ledger, and replace the process with `execv`** | Chosen. The record comes before the eviction, and the process keeps its id. |

The record decides nothing. It only lets holders take the input for a suspect without running it, so the checks for sent output still apply.

One wait proves nothing, so two workers must have hung in the same method. Going by the method, and not the input, lets a hung rehearsal count
as a witness, and makes each later bad record cost one restart and not two. The limit halves with each hang there. Linux says whether a thread sleeps or waits for a
disk or a processor, and only sleep counts.

## One worker alone

At first three processes of one worker sufficed too. But the simulator, whose restarts take no time, gave a bin back to the same worker three times although
there were others, and a machine whose native calls keep hanging would have had one good input rejected after another.

| Option, all by reasoning | Verdict |
|---|---|
| Ask for three hangs on the very same input | No better. Each replay starts at the same checkpoint, so a sick machine hangs on the same input too. |
| Ask that other inputs get through the same method meanwhile | They may not take the path that waits, and nothing sees a method but a long call's stack. |
| Never blame, and restart for ever | Safe, but the worker's other bins would hardly run. |
| **Send the bin to another worker. With none, set the input aside after three hangs** | Chosen. It then waits as after any failure of the machine. |

The price is that one such record stops its bin in a cluster of one worker, until a second is started. Two workers on one sick machine still count as two
witnesses, since a local cluster has no others.

## What a cluster did

`experiments/bad-records/run RELEASE event/native later/monitor timer/stubborn kill` has two workers of 512m. This is one run, on an 8-core VM that was running `chaos` too.

| Input | Restarts | Other keys went on after |
|---|---|---|
| An event that reads an empty pipe | 2 | 18 s |
| An exchange's record that waits for a monitor | 2 | 19 s |
| A timer that loops in `FutureTask.run`, which catches every stop | 1 | 15 s |

`status` named each key and stack, and `verify` passed after both workers had been killed. We did not run a job that 0.1.0 created, a cluster of
one worker, or macOS.

Later trials and a review found three faults.

| Fault | Cause | Fix |
|---|---|---|
| A hang in the checkpoint's own millisecond took 30 s longer | The takeover's scan waited for the copy to pass that time, which took a decision, which took the scan | It asks only that the bin has fired the checkpoint's timers |
| `up` stopped a whole cluster, since "worker-0 has stopped" | Linux shows no command line during `execv` | Such a process is waited for |
| A writer that hung just before the job's format rose was lost for good | With no record to write it did not restart, and it reads no ledger while it hangs | It always restarts |

## The simulator

Poisoned runs have up to three hangs. 3,256 seeds, poisoned wherever they had faults, passed with 3,412 hangs and 1,325 rejections for them.
Of the two new mutations, a successor that runs the input again was caught by the fourth poisoned seed, and a rejection
for one machine's hang by the nineteenth.

Poisoned seed 7100267 of an earlier sweep found an older fault. A follower that waits at a suspect which its owner has passed should skip to the current checkpoint, but loaded its
pin again, for ever. Ordinary errors hid that, since they soon stop or are rejected. We first blamed the follower's memory of the hang, which was wrong, though
it now forgets a hang whose input has got through.
