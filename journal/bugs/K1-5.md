# K1-5: a broker that slept beside a writer could confirm its lease on the exchanges

- **Found by** reading the journal. It was not shown on a cluster.
- **Cause.** The writer read the ledger's end from whichever broker it took for the leader. A stale one would hide its eviction.
- **Fix.** A fence is forgotten only after its writer's connections have been closed ([history-4](history-4.md)). So on each new connection, an exchange's appender first has that broker
  tell who leads, and only a confirmation that is asked for afterwards counts.
- **Cost.** One more round trip before the first batch on a new connection.
- **Test.** `ForgetfulBrokerTest.anExchangesLeaseIsAskedForOnlyOnceANewConnectionsBrokerHasToldItsNews`. It checks that order, and has no stale broker.
