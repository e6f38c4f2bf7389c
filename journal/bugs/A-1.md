# A-1: one paused worker stops a source with the default partitioning

- **Found by** a comparison of the manual with the brief.
- **How it shows.** Other workers' keys wait until it is back or evicted.
- **Cause.** The same as that of [engine-4](engine-4.md).
- **Open.** No fix has been tried. The same design would end it.
- **Test.** `SlowWorkerTest`, which is expected to fail
