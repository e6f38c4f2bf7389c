# appends-3: A restart of the brokers lost committed input

- **Found by** the outside test of the brokers' indexes. It shows on 0.3.0 too.
- **How it showed.** Brokers were stopped and started under transactional producers. One committed input never reached the sink, and no producer saw an error. A longer run lost 11, and showed 7 aborted ones.
- **Cause.** In Kafka 4.4.0, `KRaftMetadataCache.getPartitionLeaderEndpoint` has no answer for a partition without a leader. The coordinator takes it for deleted, and writes no marker.
  The records then take the outcome of their producer's next transaction.
- **Fix.** `LeaderlessMarkers` has own brokers answer "no node", for which the coordinator keeps the marker and asks again. The finder's script, which does not depend on chance, passes.
- **What is left.** Another Kafka's log then says the wrong thing to every reader, and Tidewater cannot tell.
- **Versions.** The released jars were read with `javap`, and only 4.4.0 was run. The method is the same in 4.3.0, 4.3.1 and 4.4.0, where the class is in Java. The Scala class of 3.9.1, 4.1.0, 4.2.0 and 4.2.1 answers "no node".
  Kafka tracks it as KAFKA-20734, with a proposed fix in [pull request 22680](https://github.com/apache/kafka/pull/22680).
- **Tests.** `LeaderlessMarkersTest`. Its `soDoesAStockKafka` is expected to fail.

## What ended it

The defect is Kafka's, and leaves no trace, so Tidewater now refuses what it cannot trust: a reader of input stops before a transactional batch on such brokers (`MarkerDefect`). `MarkerDefectTest` shows that on a stock 4.4.0, and replaces the expected failure.

| Question | Choice | Why not the other |
|---|---|---|
| How is the version told? | By the highest `metadata.version` that each broker *supports*, which is 30 from 4.3 on. | The cluster's finalized level stays low after an upgrade, while the faulty code runs. |
| What about 4.5 and later? | They are refused too. | The fix was only proposed. To trust a release that does not exist yet would be a guess. |
| When is it refused? | At the batch. | Refusing at `create` would stop every job on those versions, though most have no transactions. |
| How are own brokers told? | They show a setting that is passed on their command line. `broker-quorum` counts too, for those of 0.4.0. | A line in `server.properties` would also vouch for a stock Kafka that is started with that file. |

The brokers are asked every 5 s while transactions are read, and never otherwise.

## A broker that does not answer

One sound broker used to vouch for another that had never answered, and a verdict stood however old it was. Now every live broker must have answered as sound. An answer is forgotten when its broker leaves
the cluster, and after ten seconds without a question. The cost is that transactions wait for a live broker that a node cannot reach, and for one round of questions after a quiet spell.
`OtherKafkasTest.aSoundBrokerDoesNotVouchForASilentOne` shows it.

A faulty broker that dropped a marker and left before the node read that transaction cannot be found. Neither a marker nor the metadata that clients get says which version a past coordinator ran,
and the log equals that of a producer whose two transactions were one. The only rule that covers it refuses every transaction on every Kafka.
