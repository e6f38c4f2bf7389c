# surge-2: an overloaded worker was evicted for not reaching the log

- **Found by** `experiments/controller/benched.py`, in [one of four runs](../late-relief.md#a-hot-worker-without-the-autopilot).
- **Cause.** A writer reads four records of a lane's ledger in each duty cycle, and an overloaded one has about 16 cycles a second. Each standby that hedges for it writes up to 50 records a second there. The owner confirms its lease on the exchanges by reading to the ledger's end, so once that takes over 4 s it can send them nothing. A busy sink renews its own lease, and goes on.
- **It came with hedging.** 0.6.0 has the same limit, but no hedges. The changes to sweeps and to spare buffers are not needed for it: the unit test has no events and no Kafka client.
- **A wrong guess** was that no batch gets through a backlog's long cycles within one lease. The cycles took about 65 ms, and the worker sent 30 requests a second throughout.
- **Evidence.** In the simulator, a lane's load asked for 108% or 119% of a thread, with the autopilot off. Its ledger grew by 150 records a second, and in all three scenes the owner was evicted after about 14 s, for the same reason. The real run's ledger was not examined.
- **Tests.** `OutputGuardsTest.standbysThatHedgeDoNotCostABusyOwnerItsLease`, with a control that has no hedges, and `HotWorkersTest.withoutTheAutopilotAnOverloadedWorkerIsLateButNotEvicted`.
- **Fix.** `LaneWorker` gives hedges a limit of their own, of 256 in a cycle. They change no holding. It has not been run or timed with processes.
