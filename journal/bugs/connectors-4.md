# connectors-4

See [core-4](core-4.md), which has the same cause.

A bridge rejected a record of more than 1,000,000 bytes, although a source takes 4 MiB. In a job that is created now it copies up to 4 MiB too. The cost is that `JOB.bridge.TOPIC` needs a source's
`max.message.bytes`. `FerryTest.aRecordThatASourceWouldTakeIsCopiedWhole` shows it.

The script that found it sends 5,000,000 bytes to a source and demands that they count, so it still shows. That is over the limit, and gets a reject with the limit and its offset, and `verify` passes.
Compression can pass any limit, so a second script demands this of a source and a bridge, and that all up to 4 MiB counts.
A separate review found that the first is not wrong: 0.3.0 promised input as large as Kafka allows, and the limit weakens that. So both scripts stay.

The bridge failed that by its reason, "the key is null or empty, or the record is too large to copy". It now marks the copy that stands for a large record, and the reject gives the job's limit.
The cost is one more header on such a copy. `OddInputsTest.theRejectOfABridgedRecordGivesTheLimitThatItPassed` shows it.

## Still open

An older job's bridge keeps its limit. A record's copy and its reject can be up to different lanes of the bridge, which have no versions. If they raised the limit at different moments, a record could get neither,
which is worse than a reject that names it. `FerryTest.alsoInAnOlderJob` is expected to fail.

No fix was built. It needs one recorded offset for each bridged partition, past all that any older release has copied, which every lane of the bridge waits for and `verify` reads.
A time would not do, since two copies of a record can have different times. The limit of `JOB.bridge.TOPIC` would have to rise first.

**Ended in 0.5.0.** The leader [records the end of each bridged partition](../bridge-limit.md) once the format has risen, and the limit is 4 MiB from there.

## The first script is replaced

Taking every record that Kafka takes cannot be promised. Kafka limits a batch's compressed size, and a record of 450 MB went into a source with zstd, for a worker of 400 MB.
Any limit that is high enough for the first script's 5,000,000 bytes fails the same script with a larger number. It would also need larger batches than managed clusters allow, since a copy is not compressed.

`testing/fault-scripts/bridges/size-limit.sh` demands what can hold for every size, of a source and of a bridge. A record of 4 MiB counts once. One of a byte more, of 5 MB or of 450 MB gets exactly one reject,
whose offset leads to the whole original. No worker runs out of memory, a replay changes nothing, and `verify` agrees. It passed with no change to the engine.
