# B-12: `verify` failed a migrated job that was right

- **Found by** the review of weakened promises, as the rest of [migrate-1](migrate-1.md).
- **How it showed.** Without `--from`, `verify` exited with 1 for a job whose past rested on the codecs of 0.1.0.
- **Cause.** The reference has only today's codecs, so it can be the side that is wrong.
- **Fix.** If such a job's only findings are differences from the reference's output, `verify` names the first, says that it cannot judge, and points to `--from`.
  What needs no reference still fails: a gap or a repeat in a plain sink's ordinals, a foreign record, a wrong copy, or a fault of ownership.
- **Rejected.** Doubting only the output from before the migration, since state that differs can first show much later. Doubting only jobs with JSON codecs, since a job's own code can call them unseen.
- **Cost.** A wrong value in a migrated job gives 3 instead of 1, until it is checked from a savepoint.
- **Tests.** `SavedStartTest`, which took over the case of `MigratedPastTest`.

## Still open

From a migrated job's start, `verify` says that it cannot judge, whether the output is right or a value is wrong. That is no limit, since a reference that ran the codecs of 0.1.0 for that part of the past could tell. No such fix has been tried.
`SavedStartTest.aCheckFromTheStartTellsAWrongValueFromRightOnes` is expected to fail.
