# ledger-1: an input stayed rejected although only lost input had made it fail

- **Found by** the outside check of a record of requests against the promises.
- **How it showed.** An event made a cycle in a key's state, and a timer then overflowed the stack and was rejected. Kafka lost the event. After `accept-loss` the timer was rejected again without a call, and `verify` agreed.
- **Cause.** Going back kept every decision. A parked input also stayed parked, so `stuck-inputs = skip` could reject it for a hang that no longer happened.
- **Fix.** In a stage that lost input can reach, `StaleDecisions` takes back the decisions that the restore point lacks and [no whole seal vouches for](brunt-2.md), and gives each parked input another try.
  `skip --force` and `set-time-back` lose no input, and keep all decisions. `History`, which `verify` follows, forgets the same ones as the ledger.
- **The point's first seal.** Output before a later seal may count on a decision that only the ledger has, so a point serves only under its first seal if there is any to take back.
  Cutting by the inputs' times would allow later seals, but rests on clocks.
- **The second after a seal.** A point takes in the decisions that come while it waits for its writers. If there are any, it now asks for the input's landmarks once more, so that it is whole only while their causes are.
- **Cost.** Such an acceptance goes back up to one interval between points further. An input that an operator has skipped since the point hangs again if its cause has survived, and needs another `skip`.
- **Where decisions still stay.** Before format 6, a worker of 0.5.0 would go by those that it had read. With `--keep-state`, a kept checkpoint holds the decisions before it, as it holds the lost input.
  If no restore point serves at all, later stages keep what they were sent, and so the decisions of the stages that send to them stay. `--give-up` has to name those exchanges.
- **A failed attempt.** Taking the senders' decisions back too, with no restore point, did not bring the timer's answer through the later stage. That stage has no earlier state to go back to, and drops any record whose ordinal it has had.
  Giving the replay new ordinals would have it count every surviving input twice. So the attempt was dropped, and the reject stays where an operator can see it.
- **Tests.** `StaleDecisionsTest`, and `RejectionsTest.aHistoryForgetsTheDecisionsThatAnAcceptanceTakesBack`.
  `StaleDecisionsTest.alsoInAStageThatFeedsAnother` has no restore point, and is expected to fail.
