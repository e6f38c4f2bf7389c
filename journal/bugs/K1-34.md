# K1-34: `verify` can report a false difference around an upgrade

**Open.**

- **Found by** reasoning, in the work on [live upgrades](../live-upgrades.md).
- **How it shows.** `verify` can fail a job that is right, if a record reaches an exchange late while it runs.
- **Cause.** It works out versions' times from the lanes, and can miss that record.
- **What was tried.** No fix was tried.
- **Test.** None yet.
