# whole-10: a ledger that loses every summary leaves the job with no leader

- **Found by** new seeds of the simulated run that has everything, in seed 1000020003, which was one of 1,100.
- **How it showed.** A lane's ledger had been trimmed to offset 1, and then went back from offset 2,058 to 42, which lies before its first summary. Each coordinator failed with "has lost its records before offset 1, and holds no summary of them", so nobody could accept the loss. It was not run on a cluster.
- **Cause.** A reader needs either a ledger's first record or a summary, and treats a ledger with neither as a failure of its process and not as a loss.
  The leader trims to 2,048 records before a summary, so the loss has to take at least the last summary's records and leave the log's start as it was. A disk that is put back brings its own earlier start.
- **What would end it.** Such a ledger would count as one that has lost all its records, and the lane would go on from its page of the logbook. That was not tried.
- **Not chosen.** Folding such a ledger from its first remaining record would give a leader. But nodes would act on a wrong state wherever the logbook does not show the loss.
- **Test.** `LostSummariesTest`, which is expected to fail.
