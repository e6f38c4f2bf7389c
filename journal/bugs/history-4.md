# history-4: a request that came late was appended a second time

- **Found by** the outside test of the clients' record.
- **How it showed.** Brokers had a producer expiry of 10 s, behind a TCP proxy that was cut off for 36 s. The proxy's kernel delivered an old request after its batch had been sent again, and up to 24 outputs came twice.
- **Cause.** Only a broker can refuse a late request, and only while it remembers the producer. Such brokers forgot it while the request's connection was still open.
- **Fix.** `create`, `up` and a worker's start refuse brokers whose `producer.id.expiration.ms` is less than `connections.max.idle.ms` and a minute. They also refuse brokers that do not tell,
  until the operator states the value. A broker that cannot be reached is not judged.
- **Not built.** Retiring the writer in place of each resend rests on the leader renewing its fence, which [K2-10](K2-10.md) shows to fail.
- **Cost.** Such brokers were supported. Clusters with ACLs need DescribeConfigs, and Kafka before 3.4 needs a setting.
- **What is left.** If the expiry is lowered under a running job, `status` says so and the leader renews fences, but running workers go on. A stated value is believed.
- **Tests.** `ForgetfulBrokerTest.anExpiryThatAConnectionCanOutlastIsRefusedAndIsNoticedByALogThatIsOpen`, `SecuredBrokerTest.brokersThatDoNotTellTheirLimitsAreRefusedUntilTheOperatorDoes`

## Still open

Running workers go on if the brokers' producer expiry is lowered, so a late request can again be appended twice. No fix was tried.

`ForgetfulBrokerTest.aLateRequestLandsOnceThoughTheExpiryWasLoweredUnderItsWriter` is expected to fail.
It delivers the late request over a new connection.
