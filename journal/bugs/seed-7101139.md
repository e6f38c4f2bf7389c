# Seed 7101139: each new owner searches the same backlog for a confirmation

**Open.**

- **Found by** the simulator's sweeps for 0.5.0, and traced at 8f96d5ed.
- **How it shows.** Skips seem never to end. Each does end, but a hang takes about 15 s for each of its two restarts, so three hangs miss the limit of 90 s. No output is wrong.
- **Cause.** A lane's first stamp is in doubt until a confirmation follows it. The first owner was slow, so that landed at offset 2,352. The bin hung before its first checkpoint, and every new copy read ahead from offset 0 again, at three records a fetch.
- **Considered, and not built.** A writer could tell the leader where a long search ended, and later holders could check that one record. An earlier checkpoint would not help a backlog with several leaps.
- **Test.** `RepeatedSearchTest`, which is expected to fail.
