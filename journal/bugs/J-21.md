# J-21: Healthy writers were evicted

**Open.**

- **Found by** [the run with 400 writers](../many-writers.md) on one machine.
- **How it showed.** 47 writers were evicted, and 45 of them together. Those that we looked at had been unheard for over 9 s.
- **Cause.** Not known. The guess is code that was not yet compiled, on cores that were full.
- **Test.** None. A simulated writer that is silent for that long is paused, and the leader is right to evict it. The bug is whatever kept the real ones silent.
