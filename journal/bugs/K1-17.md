# K1-17: A live worker had no bins

**Open,** since the five pending steps of the first report were not reproduced. See [K1-16](K1-16.md).

- **How it showed.** In the simulator, with four starved workers, two came back from an eviction and had no bins ten minutes later. No step was pending.
- **Cause.** A writer that came back got one try at a refill. If the bins' owners were late with their heartbeats at that moment, the plan was empty.
- **Fix.** The try is repeated every 15 s, while the writer has no bins and no plan has meant to give it any.
- **Cost.** A survey for each try.
- **Test.** `StarvedWorkersTest.workersThatWereEvictedGetBinsAgainAlthoughTheOthersAreOftenLate`
- **What has no test.** The pending steps have no known cause, and the simulator's starved workers do not show them, so no test is expected to fail.
