# connectors-6

**Found by** the outside test of the connectors. One record dated a day ahead was believed, and 4,989 took its time. A topic of 1.7 MB in 200 partitions ended every worker (connectors-5).

**Cause.** `Dating` looked at whatever had been fetched, ignored witnesses with the previous record's stamp, and kept all that it had decompressed for the look.

**Fix.** `Witnesses` reads 500 records ahead, or to the end, with a reader of its own, and keeps only their stamps. Every stamp that is an hour earlier counts.

**Cost.** Up to 1,000 records are fetched twice at a partition's start and at a leap of over an hour. A run of 250 misdated records is still believed. Each partition's reader still holds one
decompressed piece, which no budget counts.

**Tests.** `FerryTest`, on misdated records. For connectors-5, only the script that found it.

## What cannot be fixed

A run of 250 or more misdated records is believed, and the records after it take its time.

Take a partition with 300 records dated Tuesday, and then 600 dated Monday. Either the 300 are misdated, or they are right and the 600 are an old backlog that was written late. The bytes are the same, so a bridge gives both
the same times, and is wrong for one. It cannot give each record its own stamp either, since the job would then see a key's records out of their order. A longer look only moves the bound, and delays every start.

`FerryTest.aLongRunOfMisdatedRecordsIsOutvotedToo` asks for the first reading, and is expected to fail.

**Ended** by [declared time](../declared-bridge-time.md). Records are sorted by their own timestamps, which gives up the order of offsets. Test: `FerryTest.misdatedRecordsChangeNoOthersTime`.

## A broker that had not heard of a new partition

Any one broker's count of the partitions was believed, so a prompt record in a new partition could be late. `PartitionCensus` now asks every live broker, and goes by the oldest answer. Tables and savepoints use the same count.
That takes ten small requests a second to each broker from each thread that counts, and time waits for any live broker that is silent. The test is `DeposedLeaderTest.partitionsAreNotCountedWithoutABrokerThatMayLeadANewOne`.
