# dashboard-7: A job that rejects every input looks healthy

**Open.**

- **Found by** the outside test of the dashboard.
- **How it shows.** With only malformed input, the page and `status` say "running".
- **Cause.** Workers do not report ordinary rejects.
- **What was tried.** The page now counts the bins with no standby, which was the other half. Rejects have no fix yet.
- **Test.** `ReportedLoadTest.aJobThatRejectsEveryInputIsNotHealthy` is expected to fail.
