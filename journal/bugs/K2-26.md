# K2-26: Long waits after power cuts and takeovers

**Open.**

- **Found by** runs with [a slow store](../slow-store.md) and with [power cuts](../power-cut.md).
- **How it shows.** Scores waited 68 to 85 s after repeated power cuts, and 32 to 48 s after three workers without standbys were killed.
- **Cause.** Only partly known. The store's rate of small requests is one part ([K2-20](K2-20.md)), and a request on a silent connection takes 15 s to fail.
- **Dead connections add up.** A time-out closes only its own connection, so a read that is repeated takes the next dead one from the pool. Four of them cost it a minute.
  That takes connections which stay silent, and which the store's machine does not reset. We do not know how much of the runs' waits this was. No fix was tried.
- **Test.** `S3HttpTest.aReadWaitsForOneDeadConnectionAtMost` counts those connections, and is expected to fail. The waits of a takeover on a slow store have no test.
  The simulated store has delays, but no shared capacity and no connections. With requests of up to 0.9 s and little state, three workers in four lost their disks there, and no output waited for more than 0.6 s.
