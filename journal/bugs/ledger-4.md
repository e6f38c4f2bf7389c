# ledger-4: after a loss of output, a replay could reject an input whose output stood

- **Found by** the outside check of a record of requests, as a lead from reading. The simulator then showed it.
- **How it showed.** A sink or an exchange lost a record, and `accept-loss` listed nothing as abandoned. An event that had been answered failed in the replay, and was rejected without anybody's word. Its key's later answers changed.
- **Cause.** An acceptance ends all cuts and marks, no scan counts the doubted output, and the search of exchanges ignored what is passed over. That is right only where output is abandoned.
- **Fix.** A rollback that abandons none of a lane's output says so (`StandingOutput`), and keeps the marks' counts for each sink that has gone back.
  Before an owner rejects an input, it counts the doubted records (`DoubtedCounts`), and heeds what exchanges pass over. Such an input then needs `retry` or `skip --force`, as in any replay.
- **Output that no mark had counted** leaves no trace when it is lost, and its input was still rejected. So if a lane's sink or exchange has gone back, no input from before that was found is rejected either, unless it was stuck then. The counts stay, since they need no clock.
- **Limit.** If the lane's own ledger has gone back, it may have lost decisions, so the replay is free to make them.
- **Cost.** One more field in a rollback from format 6 on. In the ten minutes after such an acceptance, a lane's first rejection waits until the doubted records have been read. A bad input that the job had not reached when the loss was found also needs `skip --force`.
- **Test.** `DoubtedOutputCountsTest`, and `StaleDecisionsTest.anInputThatWasParkedBeforeALossOfOutputIsSkippedWithoutForce`.
