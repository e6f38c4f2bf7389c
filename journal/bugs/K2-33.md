# K2-33: Quotas and managed clusters

- **Found by** the work on [Kafka's limits](../kafka-limits.md).
- **How it showed.** A topic policy that demands one setting and forbids another made `create` fail.
- **Cause.** Each setting was tried alone, so the policy refused all but the demanded one.
- **Fix.** `TopicPolicy` finds the fewest settings that the cluster takes, up to three, and tries each of the others on top of those.
- **Cost.** Some hundred trial requests where a cluster refuses a topic whatever its settings.
- **Test.** `TopicsTest.aManagedClusterMayDemandOneSettingAndForbidAnother`.

## A throttle on the leader alone

The first such throttle cost an election, since the pulse that would have told of it was held back too. The leader now tells the writers in answer to their heartbeats, and they pass it on to the standbys for a second.
So a leader that ends is not excused for long. Workers of release 0.5.0 pass nothing on. `BrokerTroubleTest.aLeaderThatAloneIsThrottledStays` and `HeartbeatsTest` test it.

No vendor's service was tried, and the simulator has no quotas.
