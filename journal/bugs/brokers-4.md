# brokers-4: a split of five brokers was reported as a loss

- **Found by** the outside test of the brokers.
- **How it showed.** Bins stopped with "has lost records", though every record was in the log.
- **Cause.** `Routes` took most brokers for the truth, but the controllers were with the other two. It went back to a deposed leader, whose log was short.
- **Fix.** A lower leader epoch is believed only once every replica of the partition has said it. A reader starts from its landmark's epoch, so a new process does not ask a deposed leader either.
  A short log or a missing topic is confirmed by every broker that is listed as live.
- **Cost.** A real loss is reported only when those brokers answer. Until then the bins wait, and `status` names the silent ones. A worker that waits so is evicted only if another reaches them.
- **Why the wait stays.** The brokers that answer say the same whether the log is short or the silent ones have elected a leader with a longer one.
- **Tests.** `RoutesTest`, and `DeposedLeaderTest.aShortLogIsNoLossWhileALiveBrokerIsSilentAndThatOneIsNamed`.
