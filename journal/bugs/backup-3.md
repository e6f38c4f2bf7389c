# backup-3: a final savepoint left a bridge's backlog behind

- **Found by** the outside test of backups.
- **How it showed.** A job with arrival time and a backlog of 12 million records was moved to another Kafka by the manual. About 10 million never counted.
- **Cause.** With arrival time a bridge's time is the present, so its lanes reach the cut whatever is left to copy. A shared table's last changes were left behind likewise, if their delay ended after the cut.
- **Fix.** A final savepoint picks its time only once every ferry has passed the proven ends that its topic had after the command (`Backlogs`). That time lies beyond every shared table's delay. `status` names a bridge that holds it up.
- **Not chosen.** A refusal by the restore would come after the job has stopped for good.
- **Cost.** A final savepoint waits for backlogs, for open transactions and for the tables' delay, on the same Kafka too. The job runs meanwhile.
- **Test.** `AnotherKafkaTest.aFinalSavepointWaitsForWhatABridgeHasYetToCopy` and `aFinalSavepointComesAfterTheChangesThatASharedTableHasBeenSent`.
