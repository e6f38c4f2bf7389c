package dev.tidewater.core.coordinator.frontier;

import dev.tidewater.core.model.Arrivals;
import dev.tidewater.core.model.Layout;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/// Tells an operator when a source's producers do not fit what the job declares for them. It changes nothing itself.
final class PartitioningAdvice {
    /// How long a misplaced record is held against a source's producers.
    private static final Duration MEMORY = Duration.ofMinutes(10);

    private final String topic;
    private final String rejectsTopic;
    private final boolean hasAnnex;

    private Arrivals latest;

    /// The timestamp of the first waiting record that this coordinator heard of. It knows nothing of earlier ones.
    private long firstMs;

    PartitioningAdvice(Layout layout, int stage) {
        this.topic = layout.stage(stage).topic();
        this.rejectsTopic = layout.graph().rejectsTopic();
        this.hasAnnex = layout.stage(stage).annex() != null;
        this.latest = new Arrivals(stage, 0, 0, 0);
    }

    void onReport(Arrivals arrivals) {
        latest = latest.merge(arrivals);
        firstMs = firstMs == 0 ? latest.placedMs() : firstMs;
    }

    Optional<String> problem(long presentMs) {
        if (latest.rejectedMs() == 0 || presentMs - latest.rejectedMs() > MEMORY.toMillis()) {
            return Optional.empty();
        }
        return Optional.of(("%s has had misplaced records, the last at %s, and they went to %s, since the job declared"
                        + " Java's partitioner. Have every producer use it (partitioner=murmur2_random for librdkafka"
                        + " and kcat), or upgrade the job to Partitioning.ANY")
                .formatted(topic, Instant.ofEpochSecond(latest.rejectedMs() / 1000), rejectsTopic));
    }

    /// For a source that waits. One with an annex would do so whatever it declared.
    ///
    /// @param frontierMs how far all of its lanes have been read
    Optional<String> suggestion(long frontierMs) {
        long sinceMs = Math.max(firstMs, Math.max(latest.forwardedMs(), latest.rejectedMs()));
        if (hasAnnex || Math.min(latest.placedMs(), frontierMs) - sinceMs <= MEMORY.toMillis()) {
            return Optional.empty();
        }
        return Optional.of(("%s has had no misplaced record since %s. If all of its producers use Java's partitioner,"
                        + " declare Partitioning.JAVA for lower latency (for the fleet job: `tidewater upgrade --param"
                        + " partitioning=java`). Misplaced records are then rejected")
                .formatted(topic, Instant.ofEpochSecond(Math.ceilDiv(sinceMs, 1000))));
    }
}
