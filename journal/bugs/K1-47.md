# K1-47: unit tests that had become looser

**Found by** reading [their changes](../job-check.md). The restored cases found no bug in the product.

| Test | Now |
|---|---|
| `DamagedStoreTest`, and the first placement in `TakeoverTest` | They run with and without a standby. With one, the store is put back to the job's start, since a later copy left nothing to repair. |
| `BurstWindowTest` | On a log that is always slow the window must grow again. Behind a standing queue of 10 ms it must hold, which is the rule that replaced the old one. |
| `MemoryPlanTest` | It bounds each buffer, and agendas get at least the 8 and 32 MiB that they had. |
| `RejecterTest` | It has the takeover without a mark again, in which the successor loads the checkpoint. |
| `FinishedRun` | `verify` is tested under the third and the fourth rules. Under the fourth, copies come late and lanes wait for frontiers. |
| Two tests of `state` | Unchanged. A worker keeps files to repair the store from, so an empty disk would now be wrong. |
