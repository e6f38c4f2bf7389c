# seed-5001130: a saved early record has another timestamp than the check expects

**Open.**

- **Found by** the simulator.
- **How it shows.** A savepoint holds a record of an added source that has no version yet. Its timestamp is eight days before the one that `SavepointsEqualReference` expects. The run has wrong clocks.
- **Likely cause.** The engine saves Kafka's own timestamp, and the check expects the corrected one. If so, the check is wrong. That has not been confirmed, and the check is unchanged.
- **Test.** `SeedsTest.anEarlyRecordIsSavedWithTheTimestampThatTheCheckExpects`, which is expected to fail
