package dev.tidewater.kafka;

import dev.tidewater.core.log.Partition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/// What [Routes] knows of one partition. There is one for each, so they compare by identity.
final class Route {
    final Partition partition;
    Uuid topicId = Uuid.ZERO_UUID;

    @Nullable
    Broker leader;
    /// A broker with old metadata cannot lower it, and so send the client back to a former leader. All replicas can.
    int leaderEpoch = -1;
    /// The highest epoch from which the partition is known to have gone back.
    int undoneEpoch = -1;
    /// Since when every answer has shown a lower epoch, or 0.
    long contradictedSinceNs;
    /// Why this is no longer the partition that was recorded. It is final.
    @Nullable
    String gap;
    /// Why the brokers do not show the topic, such as a missing permission. It may pass.
    @Nullable
    String refusal;

    Route(Partition partition) {
        this.partition = partition;
    }

    /// Where to send requests, if anywhere.
    @Nullable
    Broker target() {
        return gap == null ? leader : null;
    }
}
