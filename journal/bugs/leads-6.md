# leads-6: a restore took an unfinished resize's ledgers

- **Found by** reading the code, and then shown from outside.
- **How it showed.** A job was stopped during a resize, saved offline and restored. It answered nothing, and `status` was clean.
- **Cause.** The restore added one to the job's incarnation, which gave the successor's number, and it let a used ledger pass.
- **Fix.** It takes a number above the job's, its successor's and its last resize's. It also passes over any number whose topics have records or other sizes, as a restore that was cut short can leave. It deletes what the former job's resizes have left.
- **Cost.** None.
- **Test.** `JobRestoreTest.aRestoreTakesANumberThatNobodyHasHadAndKeepsTheSchedule`.
