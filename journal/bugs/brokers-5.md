# brokers-5: four of five brokers left partitions without a leader

- **Found by** the outside test of the brokers.
- **How it showed.** After all were killed and four came back, 11 partitions had no leader. The reason given was false, and only the fifth broker could end it.
- **Cause.** A broker that joined lost its disk's trust until it was in sync, which took leaders, which took trust.
- **Fix.** Trust is gone: see [brokers-2](brokers-2.md). The four wait, and name the fifth and `go-on-without 4`. After that command every partition gets a leader.
- **Cost.** They do not go on by themselves.
- **Test.** `LostDiskTest.twoBrokersWaitForTheThirdUntilAnOperatorGoesOnWithoutIt`, with three brokers. The script, with five, now gives the command and looks for every record.
- **Unexplained.** One run read right after that election, missed 238 acknowledged records, and did not read again. Four more missed none. In a run of [brokers-8](brokers-8.md)'s script, 181 such records
  came 0.6 s later, which fits a high watermark that lags. That the 238 did too is only inferred.
