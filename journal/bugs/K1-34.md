# K1-34: `verify` could report a false difference around an upgrade

- **Found by** reasoning, in the work on [live upgrades](../live-upgrades.md).
- **How it showed.** `verify` failed a right job, and would have passed a wrong one, if a version had reached the sources but not yet an exchange when the check fixed its ends.
- **Cause.** It read the exchange only up to its end, so the reference ran the old version on input that the job went on to give to the new one.
- **Fix.** It reads an exchange on until that has the newest version of the sources.
- **Cost.** On a job that was stopped between the two, `verify` waits out its patience once for each exchange lane.
- **Test.** `LateUpgradeTest`.
