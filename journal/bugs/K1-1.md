# K1-1: a deposed leader's frontier made a later stage drop a record

- **Found by** reasoning, after [poisoned seed 4110145](../fenced-exchanges.md#frontiers-are-not-always-facts). No seed or cluster has shown it.
- **How it would show.** An input succeeds on one owner and is rejected by the next, so a later input now sends a record. A deposed leader then appends the first owner's frontier, and the record is dropped as a repeat.
- **Cause.** Only the present leader forgot an evicted writer's reports, and any leader's frontier counted.
- **Fix.** An exchange's frontier names its leader's term, and counts only until a later term is in the lane (`ExchangeTime`). A new leader tells each lane its term before it records a fence for a sender.
  It starts with no reports, and heeds a lane's only once it knows that lane's evictions.
- **Cost.** A new control record and a field in checkpoints, both of format 4. After a change of leader, later stages wait for the senders' ledgers, and a sender's takeover for one append to every exchange.
- **Not covered.** An append of the same leader that lands after its log has failed and been replaced. And if every ledger loses two elections that an exchange keeps,
  later stages wait until the term has caught up.
- **Tests.** `DeposedFrontierTest`, `TakeoverTest.norBeforeTheExchangesIgnoreADeposedLeadersFrontiers`, `AggregatorTest.aNewTermStartsWithNoReports`.

## Still open

The two cases under "Not covered". In the first a record could be dropped, and in the second later stages wait. No fix was tried.

`DeposedFrontierTest.laterStagesGoOnIfAnExchangeKnowsALaterTermThanTheLedgers` is expected to fail.
It shows the second case, with a planted frontier of a later term. The first comes from reasoning alone, and has no test.
