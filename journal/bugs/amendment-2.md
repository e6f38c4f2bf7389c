# amendment-2: an upgrade that Kafka has lost begins again later

It is what was left of [amendment-1](amendment-1.md).

- **How it shows.** All of Kafka went back to before an upgrade that added two sinks. After `accept-loss`, those sinks had nothing for 67 s of surviving input. The three older sinks equalled the model.
- **Cause.** A lane that has lost its record of the upgrade gets another at the acceptance, and a version begins in a lane only from that record on.
- **Tests.** `LostUpgradeTest` and `ReshapingTest.whatWasAddedGetsTheInputFromBeforeTheAcceptance`.
- **Ended** by rollbacks that [announce the lost versions at their own times](../lost-upgrades.md).
