# ends-2: a worker that could not reach one follower was never replaced

- **Found by** the outside check of partitions' ends. The fix of [tally-1](tally-1.md) caused it.
- **How it showed.** A bridge's worker was cut off from a broker that only followed an idle partition of the bridged topic. The job had no output while the cut lasted, all workers were `up`, and `status` blamed other bins. Nothing was lost.
- **Cause.** `KafkaLog.stalledMs` counted only appends and fetches, so `FailureDetector` never saw an `EndProof` that waited.
- **Fix.** A proof counts as a stall from 20 s after its leader has answered. By then Kafka has dropped a follower that is dead or frozen, which ends the proof. From 5 s on, `status` gives the follower's address.
- **Rejected.** Counting from the question. Neither the coordinator nor other workers need talk to that follower, so they would look healthy when it died, and the bridge's worker would be evicted for nothing.
- **Cost.** Output waits about 22 s and a takeover. A healthy worker can be evicted if Kafka takes over 20 s to drop a lost follower, as with a raised `broker.session.timeout.ms`. If no worker reaches a follower that stays in sync, the bridge's owners are evicted in turn.
- **Still open.** The evicted worker rejoins and gets its bins back while still cut off, after a delay that grows, so the wait recurs. Without bins it asks no follower anything, and the leader cannot tell.
- **Tests.** `DeposedLeaderTest.aSilentFollowerIsAStallOnceKafkaHasHadTimeToDropIt` and `HeartbeatsTest`. `ShortfallsTest.aWorkerThatCannotReachAFollowerGetsNoBinsBack` is expected to fail.
