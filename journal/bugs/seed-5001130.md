# seed-5001130: the simulator's check expected the wrong timestamp in a saved early record

- **Found by** the simulator.
- **How it showed.** A savepoint held a record of an added source that had no version yet. Its timestamp was eight days before the one that `SavepointsEqualReference` expected. The run has wrong clocks.
- **Cause.** The check was wrong, and the engine was right. `Received.timestampMs` is the timestamp that a consumer of the topic sees, and [the manual](../../docs/records.md#reading) calls it the record's Kafka timestamp. A correction changes only the time at which a record counts. The check took the corrected stamp for both.
- **Fix.** The check takes the timestamp from the log, by the same method as the reference. It still compares every field exactly.
- **Tests.** The seed is in `SeedsTest`. `ReshapingTest.anEarlyRecordKeepsTheTimestampThatAWrongClockGaveIt` needs no seed and no reference, and shows what the restored job reads.
