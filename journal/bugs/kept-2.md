# kept-2: No reserve is used after an accepted loss

**Open.**

- **Found by** the outside test of the fixes to the store and to losses.
- **How it shows.** Kafka goes back 5 s, the store's last 20 s of files are emptied, and the workers' disks go. After `accept-loss`, all bins ask for trimmed offsets, although a sound reserve and all input since it are there.
- **Cause.** `Leader.recall` skips halted lanes, and afterwards takes only reserves from after the latest acceptance ([K2-16](K2-16.md)).
- **What was tried.** No fix yet. `Resumption` could fit a reserve whose landmark the input still holds, as it fits the current and the previous checkpoint.
- **Test.** `DoubleLossTest.theyDoSoIfKafkaHasLostItsEndToo` is expected to fail.
