# logs-4: a worker whose own cache had filled its disk did not start again

- **Found by** the outside test of the brokers' fixes.
- **How it showed.** The worker waited for 4 MiB of room for good.
- **Cause.** The wait from [storage-6](storage-6.md) comes before the worker exists, and only a running worker deletes from its cache.
- **Fix.** A node holds 8 MiB in `native/reserve`, or as much as fits, and frees it at its next start. In the script the worker joined again. Its state then still waited for room, and the run ended before the cache shrank.
- **Not done.** Deleting the cache at the start, since it may hold the last copy of a checkpoint's file.
- **Cost.** 8 MiB of each worker's and coordinator's disk, written at each start.
- **Limit.** A disk that filled under an earlier release has no reserve, and another program can take the room as it is freed. The node then waits until an operator makes room.
- **Test.** `NativeCodecsTest.aNodeKeepsTheRoomForItsNextStartFromItsCache` checks what a second start frees. It fills no disk.
