package dev.tidewater.kafka;

import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.InconsistentClusterIdException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.jspecify.annotations.Nullable;

/// What a broker must show on each new connection, before any call goes over it. An address may pass to another
/// cluster at any time, which would take appends and answer for offsets if it had a topic of the same name.
final class Handshake {
    private static final String REDPANDA_IDS = "redpanda.";

    private @Nullable String clusterId;

    /// @param clusterId null to keep to the first cluster that answers
    Handshake(@Nullable String clusterId) {
        this.clusterId = clusterId;
    }

    /// @throws UnsupportedVersionException if no log can work with these
    static void checkVersions(ApiVersionsResponseData offered) {
        List<String> lacking = Stream.of(
                        Api.METADATA, Api.FETCH, Api.PRODUCE, Api.OFFSETS, Api.EPOCH_ENDS, Api.PRODUCER_ID)
                .filter(api -> api.versionAmong(offered) < 0)
                .map(Api::toString)
                .toList();
        if (!lacking.isEmpty()) {
            throw new UnsupportedVersionException(("the broker does not offer %s. Tidewater needs Apache Kafka 3.1"
                            + " or later, and does not run on Azure Event Hubs (docs/kafka.md)")
                    .formatted(String.join(", ", lacking)));
        }
    }

    /// @throws InconsistentClusterIdException if it is another cluster
    /// @throws UnsupportedVersionException if it is of a kind on which no log can work
    void checkCluster(@Nullable String seen) {
        if (clusterId != null && !clusterId.equals(seen)) {
            throw new InconsistentClusterIdException(
                    "the address leads to the Kafka cluster %s, and the job's is %s".formatted(seen, clusterId));
        }
        if (seen != null && seen.startsWith(REDPANDA_IDS)) {
            throw new UnsupportedVersionException("Tidewater does not run on Redpanda, whose followers are not known"
                    + " to confirm an epoch (docs/kafka.md)");
        }
        clusterId = seen;
    }
}
