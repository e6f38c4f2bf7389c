# J-22: a drain could wait without end

- **Found by** a reading of [the design for capacity](../capacity.md).
- **How it showed.** In a test of the leader, a drain's steps waited for an overloaded worker while another worker stood idle.
- **Cause.** A drain's plan fixes each step's destination, and its steps were never rolled back for a lack of capacity.
- **Fix.** Once a destination has lacked capacity for 30 s without taking any step, `Detours` rolls back the drains' steps to it, provided that another writer keeps up. The leader plans those bins again, and drains avoid that destination for ten minutes. The same holds for a worker that is stopping.
- **Cost.** The bins are copied again.
- **What remains.** While no worker keeps up, as with a slow broker, the drain waits, and `status` says so. Handing the bins over regardless was the earlier design, and it stopped their output. A worker's stop ends after `leave-timeout`.
- **Tests.** `ReliefTest.aDrainGoesRoundAWorkerThatHasNoRoomOnceAnotherHas` and `workersThatHaveNoRoomDoNotPassADrainRound`. For what remains, `aDrainEndsWhileAllWorkersAreEquallyFarBehind` is expected to fail.
