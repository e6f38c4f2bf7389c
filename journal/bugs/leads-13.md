# leads-13: a restored job could not go back to its own start

- **Found by** a check of suspected bugs.
- **How it showed.** Kafka lost input that had come after a restore's savepoint, and before the new job's first restore point. `accept-loss` refused, although the first state held no lost input.
- **Cause.** No seal vouched for that state.
- **Fix.** The restore writes the savepoint's landmarks to the logbook, as [witness-5](witness-5.md) describes.
  The simulator's whole run still showed the bug afterwards, but only because its own restore wrote no such entry. `Handover.startOf` now makes the entry for both.
- **Cost.** One small file in the store.
- **Test.** `RestoreLossTest.theJobGoesBackToItsFirstState` and `WholeRunTest.aRestoredJobGoesBackToItsStart`.
