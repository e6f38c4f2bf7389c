# rows-2: a restore with a shorter delay froze the shared tables

- **Found by** the outside test of the fixes to tables. It was in no release.
- **How it showed.** An offline savepoint of a table with an hour's delay was restored with one of 5 s. No new change took effect, and `status` blamed the clocks.
- **Cause.** The restore settles the tables up to the last saved change, whose time the old delay gave.
- **Fix.** It refuses until that time is within the shortest delay of the new job, and says how long that takes.
- **Test.** `JobRestoreTest.aRestoreWaitsForAChangeThatWouldHoldItsTablesUp`
