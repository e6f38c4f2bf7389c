# K1-10

**Found by** reading the manual. **Open in part.** A record that arrives over 250 ms after its timestamp, once time follows the clock, takes a later time.

**Tried.** Such a record now stops the clock, so a source that stays up to 5 s behind gets its own time back ([connectors-2](connectors-2.md)). The first slow record cannot be helped:
nothing in Kafka tells an idle topic from one whose record is on its way, and to wait for it means that an idle topic's windows never close.

Not tried: proving the number of partitions with each probe, and naming offsets that compaction has removed.

**Test.** `FerryTest.aSlowRecordBesideIdlePartitionsKeepsItsTime`, expected to fail.
