# whole-10: a ledger that loses every summary leaves the job with no leader

- **Found by** new seeds of the simulated run that has everything, in seed 1000020003, which was one of 1,100.
- **How it showed.** A lane's ledger had been trimmed to offset 1, and then went back from offset 2,058 to 42, which lies before its first summary. Each coordinator failed with "has lost its records before offset 1, and holds no summary of them", so nobody could accept the loss. It was not run on a cluster.
- **Cause.** A reader needs either a ledger's first record or a summary, and treats a ledger with neither as a failure of its process and not as a loss.
  The leader trims to 2,048 records before a summary, so the loss has to take at least the last summary's records and leave the log's start as it was. A disk that is put back brings its own earlier start.
- **Fix, for a lane's ledger.** A coordinator reads what is left of it, but writes no summary of that and never lets the lane go. The acceptance takes the lane's page of the logbook, and its record replaces the state. A summary follows at once, for the workers.
  If the logbook shows no loss, the leader still fails, since it would act on a wrong state.
- **Fix, for the cluster's ledger.** Coordinators elect a leader on what is left, and it lets no lane go. That is then an ordinary loss of this ledger, of which the acceptance restores the versions from the store. A summary follows the acceptance's record.
  Versions that are left without their predecessors are forgotten first. Otherwise a job with versions 2 and 3 came out with version 3 twice.
- **A fault of that fix.** A broker that has just become the leader can tell an end from before the summary. The coordinator then took a sound ledger for one without its start, and failed (seed 221 of `sim/shrink`). It now starts afresh when it meets that summary (`TrimmedLedgerTest`).
- **Not chosen.** The first coordinator could append a summary of nothing. A ledger that somebody has merely trimmed would then lose its versions in silence.
- **Test.** `LostSummariesTest`. Neither fix has run on real brokers.
