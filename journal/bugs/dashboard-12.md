# dashboard-12: A dead broker was first called slow, and a dead coordinator had no name

- **How it showed.** Two seconds after a broker was killed, `status` called it "much slower than its peers", and from four seconds on "down or behind". For a killed spare coordinator it gave only an address.
- **Cause.** Until Kafka takes the broker to be down, `SlowBrokers` sees that its copies trail, and the status had one text for that verdict. Workers knew the coordinators only by address.
- **Fix.** The verdict stays, because it also takes the leaderships from a broker that is paused. A slow broker that has not answered for ten rounds is said to have stopped answering.
  A coordinator gives its name when it takes a link, and heartbeats carry the names of those that are not reached.
- **What is left.** A coordinator that no running worker has ever reached still has only its address.
- **Tests.** `SlowBrokersTest`, `BrokerProblemsTest`, `SparesTest` and `LinkTest`
