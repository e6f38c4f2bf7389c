# reading-1: a restored job dropped some rejects

- **Found by** the second reading of the changed tests. The simulator's restoring runs had been given slower input. With the former rate, 4 of 60 seeds failed: 121, 721, 1021 and 2771.
- **How it showed.** A misplaced record with an unreadable key arrived just after a savepoint's time. Neither the former job nor the restored one rejected it. No release had this bug.
  On a real cluster, 13 of 3,145 such records had no reject. With the fix, each of 4,336 had one.
- **Cause.** A lane reads ahead of its cut, and used to reject such a record at once, so `FormerRejects` has a restored job pass over it. Under rules 6 the lane forwards it instead, and the reject waits for its time.
- **Fix.** A restored job's record says whether the former job forwarded such keys (`Restoration.Former.forwardsAnyKey`).
- **Cost.** If the former job had announced rules 6 but not begun them at the savepoint's time, such a record can be rejected twice. **That is open.** In the simulator, a final savepoint that was asked for in the first 1.5 s after the last node's upgrade repeated one or two rejects, and one after 2 s repeated none.
  The restored job could compare each record's timestamp with the start of those rules. We did not try that: the lane went by its own time, so after a clock's step back it would drop a reject.
- **Tests.** `SameKafkaTest.aMisplacedKeyThatCannotBeReadIsRejectedOnce`, `FormerRecordsTest`, and seed 121 in `RestoringTest`. `SameKafkaTest.soItIsIfTheSixthAreAboutToBegin` is expected to fail.
