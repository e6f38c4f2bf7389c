# J-6: a good input could still be rejected

**Found by** reading the manual's caveats. It has four cases, of which two are fixed.

## An input behind an earlier call's task

- **How it showed.** A call returned and left a task looping in the job's pool. A later input waited behind it, was parked, and `stuck-inputs = skip` rejected it.
- **Cause.** The second try takes place in a new process, but the replay starts the task again.
- **Fix.** Before that try, `EarlierTasks` lists the other threads that are in the code of the job's jar. If the try hangs while one of them still is, in a pool or computing, the hang names the thread. The leader then leaves the input to an operator.
- **Cost.** Each such try begins 200 ms later. In a job that always keeps a task running, a stuck input waits for an operator in spite of the setting.
- **What it misses.** A thread outside Java's pools that holds a lock and uses no processor looks like a library's idle thread. A task that another bin's call starts during the try is not listed either.
- **Tests.** `SharedPoolTest` and `ParkedBinsTest`.

## A record on its way when an upgrade adds `records()`

- **Cause.** Copies and waiting records had their headers and timestamp only if the version of that moment read them.
- **Fix.** From the sixth rules on they always have them. A version with earlier rules has to replay as it did, so such a job needs one upgrade before the one that adds `records()`.
- **Cost.** Each copy of a misplaced or bridged record grows by about 30 bytes and its headers, and each waiting record by 9 bytes and its headers. Both allocate. An event that runs at once in its own lane pays nothing.
- **Tests.** `KeptEnvelopeTest`, and the simulator's `WholeRecordsTest`.

## Open: an added source's records from before the version's time

The source's lanes begin under the version before, which lacks the source and rejects its records. They are in the job's rejects, and can be sent again. `ReshapingTest` shows it. No fix has been built. There are two designs:

| Design | What it needs |
|---|---|
| The lane stops at its first event until it knows the version | The announcement lies behind that event in the log, so the engine, the reference and `verify` must all look ahead. An upgrade that is never finished would hold up savepoints. |
| An event waits in the agenda for the next whole second, again and again, until the version has begun | It needs no look ahead. But savepoints and resizes carry waiting records only for bridges, and must first learn to carry these, or a visible reject becomes a silent loss. |

## Open: a worker of 0.4.0 in a rolling upgrade

It rejects a slow call by its own rule, which no later release can change. Stopping all workers of 0.4.0 before new ones start ends that rule at once. `stuck-inputs/run RELEASE_FOLDER rolling` has the scene, and there is no unit test.
