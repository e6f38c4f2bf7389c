# K2-35: the brokers were open to whoever reached them

- **Found by** the review of the manual's limits.
- **How it showed.** By reading: a change of address gave every record to the network. A lone secured broker answered questions, and passed connections to its controller, with no login.
  Each connection could hold a thread for 15 minutes.
- **Fix.** A broker that would listen beyond loopback without TLS is refused, unless `trusted-network = true`. A lone broker's `Door` lets no other machine in. Every `Door` waits 2 s for a
  connection's next bytes until it is Kafka's, and allows 2,048 connections, 64 questions at once, and 2 MiB for each.
- **Not done.** Several brokers still have neither TLS nor a login. In a trusted network, whoever reaches them can also give `go-on-without`.
- **Cost.** One more setting for brokers on several machines.
- **Tests.** `BrokerLaunchTest`, `ListenersTest` and `DoorTest`. The refusal of other machines and the two counts have no test. `ListenersTest.severalBrokersCanAskForTlsAndALogin` is expected to fail.
