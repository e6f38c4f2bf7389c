# J-11: a savepoint did not notice what a sink or a bridged topic had just lost

- **Found by** a review of the manual and the journal.
- **How it showed.** The partition lost its last records, and all processes that had seen them ended. The savepoint was then sealed with landmarks of whatever had come since.
- **Cause.** Only the logbook vouched for those partitions, and its landmarks are some seconds old.
- **Fix.** For a final savepoint, each `Saved` has the last batch that its writer had had acknowledged in each sink. For any savepoint, a `CopyCheck` compares each lane's last copy from each bridged partition with its original.
  What either finds fails the savepoint, and is recorded as a loss.
- **Option not built.** A ferry could record its readers' landmarks with its progress. But it may end between a copy and that record, and an offline savepoint has no ferry to wait for.
- **Cost.** The survey reads up to 65,536 offsets at the end of each bridged lane.
- **Limit.** The logbook alone still vouches for a copy from further back, and for output of an owner that ended before it saved.
- **Test.** `SavepointsTest.aSavepointFailsIfABridgedTopicOrASinkHasLostItsLastRecord`
