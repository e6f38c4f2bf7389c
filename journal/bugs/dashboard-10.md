# dashboard-10: Old answers and old choices stayed

- **Found by** the outside test of the dashboard.
- **How it showed.** The autopilot's switch went on, off and on. A failure's banner outlasted signing out. `worker-12` chose `worker-1`.
- **Cause.** A poll from before a command was drawn after it, and a name that matched nobody kept the last match.
- **Fix.** Such a poll is dropped. The banner goes with an outage's end and with signing out, and no match chooses nobody.
- **Cost.** None.
- **Test.** `DashboardTest.anOldPollDoesNotUndoACommand` and `aNameThatIsNoWorkersChoosesNoneAndSigningOutClearsAFailure`
