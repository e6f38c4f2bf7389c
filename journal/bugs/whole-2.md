# whole-2: a final savepoint that is written again after a loss covers new bridged records

This bug has been seen only in the simulator.

**Found by** the simulated run that has everything.

**How it showed.** A job stopped at a final savepoint that covered a bridged partition up to offset 8. The partition then went back to offset 3.
The operator deleted the stop from the logbook, as `accept-loss` advises, accepted the loss, and asked for the final savepoint again. That failed until producers had refilled the offsets, and then became whole.
The restored job began at offset 8. It never counted the new records before that, and `status` had no problem.

**Cause.** In a stopped job, `Savepoints.attempt` takes over the first attempt's `Bridged`, which holds bare offsets. `LandmarkSurvey` then takes its landmarks from the records that lie there now.

**Fix.** An acceptance records where each bridge went back to, in its `Salvage`. The leader of a stopped job lowers the attempt's offsets and ends to those.
The ferries' present offsets would not do, since they go on through the new records.

**Test.** `WholeRunTest.aFinalSavepointThatIsWrittenAgainCoversNoNewBridgedRecord`.
