# appends-3: A restart of the brokers lost committed input

**Open for a Kafka that is not Tidewater's own.**

- **Found by** the outside test of the brokers' indexes. It shows on 0.3.0 too.
- **How it showed.** Brokers were stopped and started under transactional producers. One committed input never reached the sink, and no producer saw an error. A longer run lost 11, and showed 7 aborted ones.
- **Cause.** In Kafka 4.4.0, `KRaftMetadataCache.getPartitionLeaderEndpoint` has no answer for a partition without a leader. The coordinator takes it for deleted, and writes no marker.
  The records then take the outcome of their producer's next transaction.
- **Fix.** `LeaderlessMarkers` has own brokers answer "no node", for which the coordinator keeps the marker and asks again. The finder's script, which does not depend on chance, passes.
- **What is left.** Another Kafka's log then says the wrong thing to every reader, and Tidewater cannot tell. Other versions of Kafka were not checked.
- **Tests.** `LeaderlessMarkersTest`. Its `soDoesAStockKafka` is expected to fail.
