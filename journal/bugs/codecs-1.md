# codecs-1: each version keeps a copy of the job's static data (open)

- **Found by** the outside test of this release's fixes to jobs.
- **How it showed.** With a table of 30 MiB and a heap of 170 MiB, a worker could not load version 6, and its bins waited.
- **Cause.** The fix of [jobs-1](jobs-1.md) gives each version its own classes, and a process never drops a version: `VersionStore`, `BackgroundVersions` and each lane's `Programs` hold them.
- **Why it is open.** Freeing one needs to know that no replay will reach it, which was not attempted.
- **Why the fix stays.** The old bug was worse. With shared classes, any `upgrade --param` of a job that keeps a parameter in a field changed the running version: it sent wrong output, and its replays then stopped for good.
  This one needs static data that is a large part of the heap, sends nothing wrong, loses nothing, says what is wrong, and ends when workers get more memory.
- **What was done.** The message now says that the heap is full. Versions of earlier rules with no jar of their own share the first one's classes, as in 0.3.0, so jobs-1 remains for their static fields.
- **Test.** `JobJarTest.aVersionThatNothingUsesIsFreed` is expected to fail.
