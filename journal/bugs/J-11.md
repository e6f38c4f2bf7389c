# J-11: a savepoint did not notice what a sink or a bridged topic had just lost

- **Found by** a review of the manual and the journal.
- **How it showed.** The partition lost its last records, and all processes that had seen them ended. The savepoint was then sealed with landmarks of whatever had come since.
- **Cause.** Only the logbook vouched for those partitions, and its landmarks are some seconds old.
- **Fix.** For a final savepoint, each `Saved` has the last batch that its writer had had acknowledged in each sink, and the sink's last batch at that time. The second covers the output of earlier owners. For any savepoint, a `CopyCheck` compares each lane's last copy from each bridged partition with its original.
  What either finds fails the savepoint, and is recorded as a loss.
- **Option not built.** A ferry could record its readers' landmarks with its progress. But it may end between a copy and that record, and an offline savepoint has no ferry to wait for.
- **Cost.** The survey reads up to 65,536 offsets at the end of each bridged lane. In a final savepoint, each `Saved` waits for two questions to each sink.
- **Still open.** A sink loses a record within the seconds before the leader has stored a landmark behind it, its owner has ended, and so has the leader before the bin is saved. The same holds for the original of a copy from further back than the survey reads.
  No savepoint can notice that, because the running job cannot either: all that is left equals a run in which the sink lost nothing and holds other records at those offsets. Only storing a landmark before any count may rest on a record would close it. Every handoff and mark would then wait for a landmark, and that was not built.
- **Tests.** `SavepointsTest.aSavepointFailsIfABridgedTopicOrASinkHasLostItsLastRecord` and `aSavepointFailsIfASinkHasLostTheLastRecordOfAnEarlierOwner`. `soDoesItIfTheRecordIsLostBeforeItsBinIsSaved` is expected to fail.
