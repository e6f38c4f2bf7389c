# follower-1: A slow broker delays output as a follower

**Open on a stock Kafka.** Tidewater's own brokers [go on without such a follower](../slow-followers.md).

- **Found by** the runs with [a slow broker](../slow-brokers.md#what-is-left-the-slow-follower).
- **How it shows.** The broker loses its leaderships within seconds, but with a slow disk, scores still waited for up to 15 s. All output was right.
- **Cause.** Kafka acknowledges a record only when every in-sync follower has it, and has no call that takes one out of that set without deleting its copy.
- **Test.** `LeaderPlanTest.appendsDoNotWaitForASlowFollower` is expected to fail. It shows only that nothing takes the follower out. `bench G3-disk` misses its target for `after_p99_ratio`.
