# backup-7: input that a restore asked for counted twice

- **Found by** the outside test of backups.
- **How it showed.** The restore asked for all records from the savepoint's time on. Of 489 records, 96 then counted twice.
- **Cause.** The savepoint holds the copies that wait for their timestamps, and only offsets of the same topic drop their repeats.
- **Fix.** `MovedInput` says exactly what is covered. If no bin has a copy beyond the bridge's offsets, it names those, and the waiting records stay. Otherwise it names a timestamp, and they are left out. With arrival time neither divides the topic, so it names the range in doubt and the way around it. Records that stay get another partition number, since a new record with the same time and offset would pass for their repeat.
- **Not chosen.** Always leaving them out would lose records that are dated ahead, in a move by the manual's steps.
- **Cost.** None.
- **Test.** `AnotherKafkaTest.whatTheRestoreAsksForCountsOnce` and `aRecordThatIsDatedAheadMovesAlongAndIsNoRepeatOfOneWithItsOffset`.

## With arrival time

The range in doubt is gone. All ferries follow [one log of arrivals](../arrival-log.md), so a savepoint's time divides each partition at one offset. An offline savepoint and an older job have no such offset,
but the savepoint has each lane's own, and the restore now names those. A refusal was weighed, but leaves no way on once the former Kafka is gone. The test is `AnotherKafkaTest.withArrivalTimeItAsksForJustWhatIsLacking`.
