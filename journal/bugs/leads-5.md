# leads-5: a restore hid a sink's loss

- **Found by** reading the code, and then shown from outside.
- **How it showed.** A sink lost 50 records between a final savepoint and its restore. Nothing reported it.
- **Cause.** A savepoint had landmarks only of its input, and the restored job has a new logbook.
- **Fix.** Final and offline savepoints have a landmark of each partition of their sinks. A restore refuses a sink that has lost one, unless it is given `--lost-output`.
- **Not chosen.** The restored job cannot send the output again, since it has no state from before its savepoint.
- **Cost.** None. Savepoints of 0.5.0 have no such landmarks.
- **Test.** `SameKafkaTest.aSinkThatHasLostOutputIsTakenOverOnlyWithConsent`.
