# ends-2: a worker that could not reach one follower was never replaced

- **Found by** the outside check of partitions' ends. The fix of [tally-1](tally-1.md) caused it.
- **How it showed.** A bridge's worker was cut off from a broker that only followed an idle partition of the bridged topic. The job had no output while the cut lasted, all workers were `up`, and `status` blamed other bins. Nothing was lost.
- **Cause.** `KafkaLog.stalledMs` counted only appends and fetches, so `FailureDetector` never saw an `EndProof` that waited.
- **Fix.** A proof counts as a stall from 20 s after its leader has answered. By then Kafka has dropped a follower that is dead or frozen, which ends the proof. From 5 s on, `status` gives the follower's address.
- **Rejected.** Counting from the question. Neither the coordinator nor other workers need talk to that follower, so they would look healthy when it died, and the bridge's worker would be evicted for nothing.
- **Cost.** Output waits about 22 s and a takeover. A healthy worker can be evicted if Kafka takes over 20 s to drop a lost follower, as with a raised `broker.session.timeout.ms`.
- **What that left.** The evicted worker got its bins back while it was still cut off, so the wait recurred. If no worker reached the follower, the bridge's owners were evicted in turn.
- **Second fix.** Each heartbeat names the live brokers that do not answer its writer, whether or not that has bins. After a stall, a worker gets no bins while it misses a broker that another worker reaches, unless no other can take them. A wait for a follower evicts a writer only if another worker reaches that follower.
- **Rejected.** Keeping bins from every worker that misses a broker. In a shared Kafka the job may never need that one.
- **Limits.** The first wait of about 22 s remains, since until then Kafka may yet drop the follower. A worker of release 0.5.0 names no brokers, and counts as reaching all.
  A bridge cannot do without that follower's word, since it may be a successor with a record that only it has. Handing the bins over sooner would evict a sound worker whenever the others have yet to notice that a follower has died.
  `DeposedLeaderTest.aLogThatNamesASilentFollowerDoesNotJustGoOnWaiting` is expected to fail.
- **Tests.** `DeposedLeaderTest`, `HeartbeatsTest` and `BrokerTroubleTest`. `testing/outside-check/restarts-and-queues.py RELEASE stay` keeps a real worker cut off, and fails without the second fix.
