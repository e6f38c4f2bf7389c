# K2-33: Quotas and managed clusters

**Open.**

- **Found by** the work on [Kafka's limits](../kafka-limits.md).
- **How it shows.** If only the leader is throttled, the first throttle costs an election. A topic policy that demands one setting and forbids another makes `create` fail. zstd and snappy need a folder that can run programs.
- **Cause.** These are what that work left. No vendor's service was tried, and the simulator has no quotas.
- **What was tried.** No further fix was tried.
- **Test.** `TopicsTest.aManagedClusterMayDemandOneSettingAndForbidAnother` is expected to fail. It shows the policy: the topic is made with only the demanded setting, and is then refused. The rest has no test.
