# expiry-1: a broker's wrong clock has an input logged twice

- **Found by** the [outside check](../all-faults.md), on seed 81004.
- **How it showed.** One broker's clock went two days ahead, and a second later the leader of a source's partition was killed with a batch unanswered. The stock producer's retry was appended again, and 17 inputs counted twice.
- **Cause.** Kafka forgets a producer once its own clock is `producer.id.expiration.ms` past the timestamp of that producer's last batch, which is a day by default. It looks every ten minutes, and every 3 s in that check.
- **Fix.** Tidewater's own brokers take Kafka's largest value, 24.8 days. They then hold each short-lived producer's entry for that long.
- **What is left.** A clock that is off by more than the expiry still does this, since the rule is Kafka's. The guarantees state it as an assumption.
- **Not chosen.** Looking only every 24.8 days as well would make the rest rarer but not end it, and would hold up to twice as many producers.
- **Tests.** `ProducerExpiryTest`, and `testing/outside-check/forgotten-producer.py`, which steps a real broker's clock.
