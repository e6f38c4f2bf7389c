package dev.tidewater.node.coordinator;

import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.ConsumerGroup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import dev.tidewater.node.Waits;
import dev.tidewater.node.config.Setting;
import java.time.Duration;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Shows the bridges' progress to lag monitors, as a consumer group's offsets. The job never reads them back, so a
/// failure here holds nothing up.
final class GroupCommits implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(GroupCommits.class);

    /// As in Kafka's consumer.
    private static final Duration INTERVAL = Duration.ofSeconds(5);

    private final Cluster cluster;
    private final CoordinatorLoop loop;
    private final ConsumerGroup group;
    private boolean isFailing;

    GroupCommits(Cluster cluster, CoordinatorLoop loop, Topics topics) {
        this.cluster = cluster;
        this.loop = loop;
        this.group = new ConsumerGroup(
                topics,
                cluster.config()
                        .find(Setting.CONSUMER_GROUP)
                        .orElse("tidewater." + cluster.job().name()));
    }

    @Override
    public void run() {
        while (!cluster.layout().spec().startOffsets().isEmpty()) {
            Waits.sleep(INTERVAL);
            try {
                Map<Partition, Long> offsets =
                        loop.leads() ? loop.view(leader -> leader.needs().bridgedTo()) : Map.of();
                if (!offsets.isEmpty()) {
                    group.commit(offsets);
                    isFailing = false;
                }
            } catch (RuntimeException e) {
                if (!isFailing) {
                    LOG.warn(
                            "Lag monitors do not see the bridges. The group {} must have no members, and coordinators need Read on it: {}",
                            group.name(),
                            e.toString());
                }
                isFailing = true;
            }
        }
    }
}
