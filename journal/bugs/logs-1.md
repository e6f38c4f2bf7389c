# logs-1: one bit in a broker's note of a log's start erased records on all three

- **Found by** the outside test of the brokers' fixes.
- **How it showed.** A start of 100 became 900 in one `log-start-offset-checkpoint`. That broker led, and 800 acknowledged records became unreadable on all brokers.
- **Cause.** The file has no checksum, and followers adopt their leader's start.
- **Fix.** `Triage` lowers a noted start to the log's first epoch, which `EpochSync` has written at each trim. Without epochs, it takes the first segment's base. Nothing is set aside.
- **Cost.** Trimmed records of the first segment can come back, such as when the epochs lag after a crash of 0.3.0.
- **Tests.** `DamagedLogTest.aLogStartsNoLaterThanItsFirstEpoch`. In one run, the script lost none of 1,372 records.
