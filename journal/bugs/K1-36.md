# K1-36: `moves` showed wrong results for an old release's steps

- **Found by** [the outside check](../outside-check.md), with seed 14736 at b9c87c5.
- **How it showed.** A step that had moved two bins stayed listed as rolled back after an upgrade from 9b4b55e. A step that an old leader committed and a new one ended was shown as completed by a takeover.
- **Cause.** A result is shown [as it was recorded](../step-results.md), and an `Assign` that named no step was taken for a takeover's.
- **Fix.** The lane's ledger keeps how each bin's cut came about, so the second kind is shown as the handoff that it was. A recorded result cannot be corrected, since the lane's records may be gone.
  New results are recorded as `certain`, and `moves` and the dashboard mark all others as unconfirmed.
- **Cost.** Right results of earlier releases are marked too. The totals of handoffs in `status` still count old results as they were recorded.
- **Tests.** `MoveTest.newLeaderReportsTheHandoffOfAStepThatAnOldReleaseCommitted`, `MoveTest.aResultThatAnOldReleaseRecordedIsNotShownAsCertain`
