package dev.tidewater.node.job;

import dev.tidewater.core.log.LogGapException;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.node.Cluster;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Finds out for how long each compacted sink has to keep all of its records. That covers the restore points.
public final class CompactionLags {
    private static final Logger LOG = LoggerFactory.getLogger(CompactionLags.class);

    private CompactionLags() {}

    /// The job's connection, on which a compacted sink has lost any landmark that is gone before its time.
    public static KafkaConfig connectionOf(Cluster cluster, Topics topics) {
        // A longer lag may be lowered to this at any time.
        Duration most = cluster.config().compactionLag();
        Map<String, Duration> lags = new HashMap<>();
        for (Topic sink : cluster.layout().topics().stream()
                .filter(Topic::isCompactedSink)
                .toList()) {
            try {
                Duration lag = new TopicSetup(topics)
                        .inspect(sink, cluster.job().durability())
                        .compactionLag();
                lags.put(sink.name(), Collections.min(List.of(lag, most)));
            } catch (KafkaException | LogGapException e) {
                LOG.warn("The compaction lag of {} is taken to be {}: {}", sink.name(), most, e.toString());
                lags.put(sink.name(), most);
            }
        }
        return cluster.kafka().withCompactionLags(lags);
    }
}
