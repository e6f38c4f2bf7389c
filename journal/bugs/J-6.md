# J-6: a good input could still be rejected

**Found by** reading the manual's caveats. It has five cases, of which four are fixed.

## An input behind an earlier call's task

- **How it showed.** A call returned and left a task looping in the job's pool. A later input waited behind it, was parked, and `stuck-inputs = skip` rejected it.
- **Cause.** The second try takes place in a new process, but the replay starts the task again.
- **Fix.** Before that try, `EarlierTasks` lists the other threads that are in the code of the job's jar. If the try hangs while one of them still is, idle or not, the hang names the thread. So it does for a lock or a semaphore that the try waits for. The leader then leaves the input to an operator.
- **A first version** excused the input only for a thread that was in a pool or computing. But an idle thread that holds a lock looks just like a library's idle thread.
- **Cost.** Each such try begins 200 ms later. In a job that always has a thread of its own, a stuck input waits for an operator in spite of the setting.
- **Tests.** `SharedPoolTest` and `ParkedBinsTest`.

## A task that another bin's call starts during the try

- **Cause.** The worker's other threads went on during the try, and nothing tells whose a task is.
- **Fix.** `LoneTry` holds those threads before their next duty cycle. It lets them go after half a second of the try, unless that has tasks under way, and after 45 s in any case.
  A task at the hang is the try's own if they are still held. Otherwise any task leaves the input to an operator.
- **Failed before.** A rule that excused the input for any task if other calls had run meanwhile. On a cluster they always have, so the scene `pool` no longer skipped the inputs whose own tasks loop.
- **Cost.** Each try holds all of its worker for about 0.7 s. If it waits for tasks of its own, that lasts until it ends or hangs. Each duty cycle counts itself in and out.
- **Test.** `SharedPoolTest.norForATaskThatAnotherLanesCallStartsDuringItsTry`.

## A record on its way when an upgrade adds `records()`

- **Cause.** Copies and waiting records had their headers and timestamp only if the version of that moment read them.
- **Fix.** From the sixth rules on they always have them. A version with earlier rules has to replay as it did, so such a job needs one upgrade before the one that adds `records()`.
- **Cost.** Each copy of a misplaced or bridged record grows by about 30 bytes and its headers, and each waiting record by 9 bytes and its headers. Both allocate. An event that runs at once in its own lane pays nothing.
- **Tests.** `KeptEnvelopeTest`, and the simulator's `WholeRecordsTest`.

## An added source's records from before the version's time

The source's lanes begin under the version before, which lacked the source and rejected its records.

| Design | Verdict |
|---|---|
| The lane stops at its first event until it knows the version | The announcement lies behind that event in the log, so the engine, the reference and `verify` would all have to look ahead. Not built. |
| An event waits in the agenda for the next whole second, again and again, and the source's first version begins at one | Chosen (`Graph.awaits`). A savepoint carries such events, since refusing a final one would leave the job with no way on. |

A source that a version has removed still rejects its records, and one that 0.5.0 added replays as it did. Each early record is put off once a second, so a distant `upgrade --at` with busy producers is costly.
A real restore first put such events behind those that were stamped with the very time of the savepoint, and they now keep their offsets as their causes.
The version begins up to a second later in that source. The test is `ReshapingTest.anAddedSourcesEarlyRecordIsNotRejected`.

## Open: a worker of 0.4.0 in a rolling upgrade

It rejects a slow call by its own rule, which no later release can change. Stopping all workers of 0.4.0 before new ones start ends that rule at once. `stuck-inputs/run RELEASE_FOLDER rolling` has the scene, and there is no unit test.
No test of this tree can show it: the rule is in the code of 0.4.0, and the tests run no earlier release's worker. One that wrote the rejection by hand would show only that a recorded rejection stands, as it must.

## Ended in 0.7.0

What was left needed a node of a release before 0.6.0, which [can no longer run beside a later one](../old-nodes.md).
