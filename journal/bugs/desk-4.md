# desk-4: After a restore had taken back an acceptance, `accept-loss --yes` succeeded and left the job stopped

- **Found by** the outside test of the operator's commands.
- **How it showed.** Kafka and the store were put back to before an acceptance, while the nodes ran. The command exited with 0 and said "add --yes", once for each acceptance that was gone.
- **Cause.** The processes' evidence counted acceptances that the logbook no longer had. The new one got a number that did not outdate it, and ended no writer. The command printed any open loss as in a listing.
- **Fix.** An acceptance's number exceeds every count in the logbook's files and in the writers' reports. The command fails if a loss is still open.
- **Cost.** Acceptances' numbers can have gaps.
- **Tests.** `RestoreTest.oneAcceptanceDoesThoughARestoreHasTakenBackEarlierOnes`, `AcceptLossCommandTest`
