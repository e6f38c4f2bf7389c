# J-7: a broker's clock that was behind misdated events

- **Found by** a reading of the manual, and shown by an outside test.
- **How it showed.** With a broker ten minutes behind, 30 events of 30 s got one time, and fell into one window of five seconds.
- **Cause.** Only stamps that were ahead were ever in doubt.
- **Fix.** Under the sixth rules, so is one that is over five seconds behind its lane's largest. A confirmation whose own stamp is behind settles nothing, and the ruling that follows adds the broker's error. See [wrong clocks](../wrong-clocks.md#the-sixth-rules).
- **What remains.** If the clock is set right before any worker reads them, such events count at their lane's last time.
- **Cost.** Each record takes three more comparisons. While a broker is behind, its lanes need a leader, and wait for two more trips through Kafka.
- **Tests.** `WrongClockTest.eventsCountAtTheirArrivalWhileABrokerIsBehind` and `aBrokerThatLosesTimeInSmallStepsIsCorrectedWithinSeconds`.
