# dashboard-7: A job that rejected every input looked healthy

- **Found by** the outside test of the dashboard.
- **How it showed.** With only malformed input, the page and `status` said "running". The page did not count the bins with no standby either.
- **Cause.** Workers did not report ordinary rejects.
- **Fix.** A writer reports a problem while the last 20 or more inputs of a lane were all rejected. The page counts the bins with no standby.
- **Cost.** None.
- **Test.** `ReportedLoadTest.aJobThatRejectsEveryInputIsNotHealthy`
