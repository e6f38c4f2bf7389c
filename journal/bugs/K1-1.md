# K1-1: a deposed leader's frontier made a later stage drop a record

- **Found by** reasoning, after [poisoned seed 4110145](../fenced-exchanges.md#frontiers-are-not-always-facts). No seed or cluster has shown it.
- **How it would show.** An input succeeds on one owner and is rejected by the next, so a later input now sends a record. A deposed leader then appends the first owner's frontier, and the record is dropped as a repeat.
- **Cause.** Only the present leader forgot an evicted writer's reports, and any leader's frontier counted.
- **Fix.** An exchange's frontier names its leader's term, and counts only until a later term is in the lane (`ExchangeTime`). A new leader tells each lane its term before it records a fence for a sender.
  It starts with no reports, and heeds a lane's only once it knows that lane's evictions.
- **Cost.** A new control record and a field in checkpoints, both of format 4. After a change of leader, later stages wait for the senders' ledgers, and a sender's takeover for one append to every exchange.
- **Two more cases.** An append could land after its aggregator's log had failed and been replaced, so the leader now claims a new term then, and records no fence meanwhile. That costs an election.
  And if every ledger had lost elections that an exchange kept, later stages waited. The exchange's bins now take a checkpoint, which names that term, and the leader claims the next.
- **Tests.** `DeposedFrontierTest`, `TakeoverTest.norBeforeTheExchangesIgnoreADeposedLeadersFrontiers` and `anAppendOfAnAggregatorThatHasBeenReplacedDoesNotCount`, `AggregatorTest.aNewTermStartsWithNoReports`.
