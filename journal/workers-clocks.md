# A worker's clock blinded the pacing

**Problem.** To quote the error of alerts' latencies, we measured the clocks of 16 virtual machines. Most were within
17 ms of the coordinator's, but the five of one core were 39 to 88 ms behind. Results do not depend on any worker's clock,
and we had taken it that nothing else much did.

But a worker measured latency as its own time less the broker's stamp, and counted a negative one as 0. The pacer takes 0
for a worker with no events. So on such a machine a move sped up to its limit whatever harm it did. The earlier runs on
many machines probably had this, but their clocks were not measured. A clock that is a second ahead would also have made
all input look like a backlog (reasoning).

| Option | Verdict (reasoning) |
|---|---|
| Tell users to run NTP | A warning is no fix, and pacing would still fail silently. |
| Measure from when a record is fetched | Leaves out the time that it waited to be fetched, which is where overload shows. |
| Subtract the least latency seen lately | Cannot tell a wrong clock from a steady backlog. |
| **Bound the offset by the stamps on the worker's own appends** | Chosen. Every answer has the broker's time, which lies between the append's start and that answer. |

The estimate stays 0 while that is possible, so nothing changes where clocks agree. The check that a writer has not slept
through its fence still uses the machine's own clocks: safety should not rest on an estimate.
