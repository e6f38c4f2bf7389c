# console-3: a job that an open transaction had stopped looked healthy

- **Found by** the outside test of the guards and the console.
- **How it showed.** 441 of 442 inputs had no answer after 45 s, with no lag and no problem.
- **Cause.** A reader at the last stable offset counts as at the end.
- **Fix.** `KafkaReader` notes since when the high watermark has been beyond that. The log reports it for all of its readers, so sources and bridges need no code of their own. It counts in the stage's lag and not in the writer's, and is a problem after 30 s.
- **Cost.** Two comparisons for each fetch.
- **Test.** `ReportedLagTest.inputBehindAnOpenTransactionIsLateAndNamed`, and `WithheldInputTest` on a broker
