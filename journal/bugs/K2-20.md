# K2-20: A slow store holds up output and checkpoints

**Open.**

- **Found by** runs at [full density](../full-density.md), with [a slow store](../slow-store.md), and with [power cuts](../power-cut.md).
- **How it shows.** Eight workers with empty disks were 80 s behind after 80 s. On 11 machines every upload timed out, so no checkpoint completed (K1-30, K2-25). Scores waited 68 to 85 s after power cuts and takeovers (K2-26).
- **Cause.** Single cold reads compete with the copying of files, and a write that times out starts again. The long waits are only partly explained.
- **What was tried.** A write's time-out was made to rise from 15 s to 2 minutes. The one run since does not show that every upload ends. No fix was tried for 0.4.0.
- **Test.** None that is expected to fail. `experiments/slow-store` is the nearest check.
