# brink-3: the manual did not say that a bridge with brokers' timestamps waits for a dead broker

- **Found by** the outside test of the last fixes before 0.6.0.
- **How it showed.** After an upgrade from 0.5.0, one broker's stop stalled a bridge of a `LogAppendTime` topic with three replicas and a `min.insync.replicas` of 1.
- **Cause.** The wait is meant, and is the fix of [tally-1](tally-1.md). But the manual described it only for own timestamps, and said that such a topic "needs no choice".
- **Fix.** `docs/bridges.md` has one section on when time waits, for both kinds of timestamps. The product is unchanged, so there is no new test.
- **What remains.** Neither `up` nor `status` warns of the setting while all brokers run.
