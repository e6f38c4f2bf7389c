# codecs-1: each version keeps a copy of the job's static data

- **Found by** the outside test of this release's fixes to jobs.
- **How it showed.** With a table of 30 MiB and a heap of 170 MiB, a worker could not load version 6, and its bins waited.
- **Cause.** The fix of [jobs-1](jobs-1.md) gives each version its own classes, and a process never dropped a version: `VersionStore`, `BackgroundVersions` and each lane's `Programs` held them.
- **Fix.** A lane drops the versions that all of its cursors and current checkpoints have passed, which leaves it as if it had just started from those checkpoints. A replay from further back loads them again.
  `BackgroundVersions` keeps an older version only while a lane has it, or for 5 s after it was asked for. With a table of 30 MB, workers of 600m now held 88 MB under each of nine versions. Before, version 6 did not load.
- **Ruled out, by reasoning.** Expiry by time alone would give each lane of a long replay its own copy. Soft references would free a version only when the heap is full, and calls are stopped before that.
- **Cost.** Going back waits for its versions to load. The first version always stays.
- **Why the fix of jobs-1 stays.** The old bug was worse. With shared classes, any `upgrade --param` of a job that keeps a parameter in a field changed the running version: it sent wrong output, and its replays then stopped for good.
  This one needs static data that is a large part of the heap, sends nothing wrong, loses nothing, says what is wrong, and ends when workers get more memory.
- **What else was done.** The message now says that the heap is full. Versions of earlier rules with no jar of their own share the first one's classes, as in 0.3.0, so jobs-1 remains for their static fields.
- **Test.** `LostUpgradeTest.workersFreeTheVersionsThatTheyHaveLeftBehind` and `BackgroundVersionsTest`. In 900 seeds of the simulator, lanes dropped versions nearly 5,000 times, and a probe saw no lookup for the time of a dropped one.

## Still open

A coordinator keeps every version, and so do the commands that load them. `UpgradeCheck` compares a new version with the graphs and codecs of all earlier ones at once, so freeing them afterwards would not lower the peak.
That needs a summary of each version that holds none of its classes, which was not tried. `JobJarTest.aVersionThatNothingUsesIsFreed` is expected to fail.
