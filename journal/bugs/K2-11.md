# K2-11: topics could be made with too few replicas

- **Found by** the review of the journal's known defects.
- **How it showed.** By reading: `create` settled for fewer replicas if a broker had never been up and none of three signs gave that away.
- **Cause.** No client can tell a small cluster from part of a larger one, and Tidewater guessed.
- **Fix.** Fewer replicas take `kafka.tidewater.replicas`, or a `broker-quorum` that lists fewer brokers, or brokers that all have loopback addresses. On loopback the old signs still refuse.
- **Cost.** A Kafka of one or two brokers on other addresses needs one more setting.
- **Test.** `TopicsTest.brokersThatOtherMachinesReachAreNotTakenForTheWholeCluster`, which calls the rule alone, and `theOperatorMayAskForFewerReplicas`.
