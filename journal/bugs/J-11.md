# J-11: a savepoint did not notice what a sink or a bridged topic had just lost

- **Found by** a review of the manual and the journal.
- **How it showed.** The partition lost its last records, and all processes that had seen them ended. The savepoint was then sealed with landmarks of whatever had come since.
- **Cause.** Only the logbook vouched for those partitions, and its landmarks are some seconds old.
- **Fix.** For a final savepoint, each `Saved` has the last batch that its writer had had acknowledged in each sink, and the sink's last batch at that time. The second covers the output of earlier owners. For any savepoint, a `CopyCheck` compares each lane's last copy from each bridged partition with its original.
  What either finds fails the savepoint, and is recorded as a loss.
- **Option not built.** A ferry could record its readers' landmarks with its progress. But it may end between a copy and that record, and an offline savepoint has no ferry to wait for.
- **Cost.** The survey reads up to 65,536 offsets at the end of each bridged lane. In a final savepoint, each `Saved` waits for two questions to each sink.
- **Still open.** A sink loses a record within the seconds before the leader has stored a landmark behind it, its owner has ended, and so has the leader before the bin is saved. The same holds for the original of a copy from further back than the survey reads.
  This was first called a limit, and it is none. The successor's cut in the ledger counts the record, so what is left differs from every run without a loss.
- **A failed attempt.** A takeover's `Scanned` carried the landmark of each sink's batch before the fence. The lane's ledger kept the latest until an acceptance, and the savepoint's survey looked for them. The test below then passed.
  But the savepoint still did not fail if the worker ended along with the leader, as it does in a power cut. The next takeover replaces the landmarks with those of the sink after the loss.
  So each takeover would have to prove the earlier landmarks first, and summaries, handoffs, stops and marks would need landmarks too. That would be a second logbook on the path of every move, and the attempt was dropped.
- **Not tried.** A savepoint could read each sink from the checkpoints on, and compare the ordinals with the counts. That reads minutes of output.
- **Tests.** `SavepointsTest.aSavepointFailsIfABridgedTopicOrASinkHasLostItsLastRecord` and `aSavepointFailsIfASinkHasLostTheLastRecordOfAnEarlierOwner`. `soDoesItIfTheRecordIsLostBeforeItsBinIsSaved` is expected to fail.
