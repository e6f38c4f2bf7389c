# connectors-4

See [core-4](core-4.md), which has the same cause.

A bridge rejected a record of more than 1,000,000 bytes, although a source takes 4 MiB. In a job that is created now it copies up to 4 MiB too. The cost is that `JOB.bridge.TOPIC` needs a source's
`max.message.bytes`. `FerryTest.aRecordThatASourceWouldTakeIsCopiedWhole` shows it.

The script that found it sends 5,000,000 bytes to a source and demands that they count, so it still shows. That is over the one limit for all input, and gets a reject with its offset.

## Still open

An older job's bridge keeps its limit. A record's copy and its reject can be up to different lanes of the bridge, which have no versions. If they raised the limit at different moments, a record could get neither,
which is worse than a reject that names it. `FerryTest.alsoInAnOlderJob` is expected to fail.
