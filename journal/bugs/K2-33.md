# K2-33: Quotas and managed clusters

- **Found by** the work on [Kafka's limits](../kafka-limits.md).
- **How it showed.** A topic policy that demands one setting and forbids another made `create` fail.
- **Cause.** Each setting was tried alone, so the policy refused all but the demanded one.
- **Fix.** `TopicPolicy` finds the fewest settings that the cluster takes, up to three, and tries each of the others on top of those.
- **Cost.** Some hundred trial requests where a cluster refuses a topic whatever its settings.
- **Test.** `TopicsTest.aManagedClusterMayDemandOneSettingAndForbidAnother`.

## Still open

If only the leader is throttled, the first throttle costs an election. No fix was tried: the leader would have to tell the standby through the workers, since its pulse is what is held back.
`ShortfallsTest.aLeaderThatAloneIsThrottledStays` is expected to fail. No vendor's service was tried, and the simulator has no quotas.
