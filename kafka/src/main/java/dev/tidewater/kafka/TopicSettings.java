package dev.tidewater.kafka;

import dev.tidewater.core.model.Topic;
import dev.tidewater.internal.graph.Graph;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.TopicConfig;

/// The settings that each of Tidewater's topics is created with, and which of them it cannot do without.
final class TopicSettings {
    static final long UNLIMITED = -1;
    /// The leader adopts this, once it has proved that it may trim the sink itself.
    private static final Duration SINK_RETENTION = Duration.ofDays(7);
    /// The greatest age of a restore point, by default. The leader raises it to a longer one.
    private static final Duration COMPACTION_LAG = Duration.ofHours(30);

    private static final Duration PULSE_RETENTION = Duration.ofMinutes(10);
    /// Kafka's default: 1 MiB, and the 12 bytes that precede a batch.
    private static final int USUAL_BATCH_BYTES = (1 << 20) + 12;
    /// Managed clusters take no larger batch.
    private static final int CAPPED_BATCH_BYTES = 8 << 20;
    /// Trimming frees the disk a whole segment at a time.
    private static final int SEGMENT_BYTES = 128 << 20;
    /// Enough for a whole segment's entries. Kafka's 10 MiB are mapped, and the first write to a new segment's two
    /// indexes has the system read ahead through them while the partition waits. See `journal/fifty-workers.md`.
    private static final int INDEX_BYTES = 400 << 10;

    /// A sync writes both of a segment's indexes too, if they have a new entry. A fetch scans from the last entry.
    private static final int SYNCED_INDEX_INTERVAL_BYTES = 32 << 10;

    private TopicSettings() {}

    static Map<String, String> of(Topic topic, Durability durability, int replicas) {
        Topic.Use use = topic.use();
        Map<String, String> settings = required(topic, durability);
        settings.put(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, Integer.toString(minInSync(replicas)));
        settings.put(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Integer.toString(maxBatchBytes(use)));
        settings.put(TopicConfig.SEGMENT_BYTES_CONFIG, Integer.toString(SEGMENT_BYTES));
        settings.put(TopicConfig.SEGMENT_INDEX_BYTES_CONFIG, Integer.toString(INDEX_BYTES));
        settings.put(TopicConfig.COMPRESSION_TYPE_CONFIG, "producer");
        settings.putIfAbsent(TopicConfig.RETENTION_BYTES_CONFIG, Long.toString(UNLIMITED));
        // The brokers' default may be to sync, as that of Tidewater's own is.
        settings.putIfAbsent(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, Long.toString(Long.MAX_VALUE));
        if (durability == Durability.SYNCED) {
            settings.put(TopicConfig.INDEX_INTERVAL_BYTES_CONFIG, Integer.toString(SYNCED_INDEX_INTERVAL_BYTES));
        }
        if (topic.isCompactedSink()) {
            settings.put(TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG, Long.toString(COMPACTION_LAG.toMillis()));
        } else if (use == Topic.Use.SINK) {
            settings.put(TopicConfig.RETENTION_MS_CONFIG, Long.toString(SINK_RETENTION.toMillis()));
        } else if (use == Topic.Use.PULSE) {
            settings.put(TopicConfig.RETENTION_MS_CONFIG, Long.toString(PULSE_RETENTION.toMillis()));
            settings.put(TopicConfig.SEGMENT_MS_CONFIG, Long.toString(PULSE_RETENTION.toMillis()));
        }
        return settings;
    }

    /// The values that will do for a setting, with the wanted one first.
    static List<String> choices(String name, String wanted) {
        return name.equals(TopicConfig.MAX_MESSAGE_BYTES_CONFIG) && Integer.parseInt(wanted) > CAPPED_BATCH_BYTES
                ? List.of(wanted, Integer.toString(CAPPED_BATCH_BYTES))
                : List.of(wanted);
    }

    /// What about `actual` would endanger the job's promises.
    static List<String> faults(Topic topic, Durability durability, int replicas, Config actual) {
        List<String> faults = new ArrayList<>();
        required(topic, durability).forEach((name, value) -> {
            if (!value.equals(valueOf(actual, name))) {
                String otherwise = name.equals(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG)
                        ? " (or set durability = replicated, if no power cut can reach all replicas)"
                        : "";
                faults.add(name + " is " + valueOf(actual, name) + ", and must be " + value + otherwise);
            }
        });
        Map.of(
                        TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, minInSync(replicas),
                        TopicConfig.MAX_MESSAGE_BYTES_CONFIG, leastBatchBytes(topic.use()))
                .forEach((name, least) -> {
                    if (!valueOf(actual, name).matches("\\d+") || Long.parseLong(valueOf(actual, name)) < least) {
                        faults.add(name + " is " + valueOf(actual, name) + ", and must be at least " + least);
                    }
                });
        faults.sort(null);
        return faults;
    }

    private static Map<String, String> required(Topic topic, Durability durability) {
        Topic.Use use = topic.use();
        Map<String, String> settings = new HashMap<>();
        settings.put(TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG, "LogAppendTime");
        settings.put(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");
        settings.put(
                TopicConfig.CLEANUP_POLICY_CONFIG,
                use == Topic.Use.COMPACTED || topic.isCompactedSink()
                        ? TopicConfig.CLEANUP_POLICY_COMPACT
                        : TopicConfig.CLEANUP_POLICY_DELETE);
        if (use != Topic.Use.SINK && use != Topic.Use.PULSE) {
            // Only Tidewater knows what recovery still needs, so it does the trimming.
            settings.put(TopicConfig.RETENTION_MS_CONFIG, Long.toString(UNLIMITED));
            settings.put(TopicConfig.RETENTION_BYTES_CONFIG, Long.toString(UNLIMITED));
        }
        if (durability == Durability.SYNCED && use != Topic.Use.PULSE) {
            settings.put(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, "1");
        }
        return settings;
    }

    /// An exchange record carries its cause, and a reject carries a whole exchange record and more.
    private static int maxBatchBytes(Topic.Use use) {
        return switch (use) {
            case PULSE -> USUAL_BATCH_BYTES;
            case SOURCE, COMPACTED -> Topic.MAX_INPUT_BYTES;
            case EXCHANGE -> 3 * Graph.MAX_RECORD_BYTES;
            case SINK, LEDGER, TABLES -> 4 * Graph.MAX_RECORD_BYTES;
        };
    }

    /// [SourceLimits] raises that of a source which needs more.
    private static int leastBatchBytes(Topic.Use use) {
        return use == Topic.Use.SOURCE ? USUAL_BATCH_BYTES : Math.min(maxBatchBytes(use), CAPPED_BATCH_BYTES);
    }

    private static int minInSync(int replicas) {
        return Math.min(2, replicas);
    }

    private static String valueOf(Config config, String name) {
        ConfigEntry entry = config.get(name);
        return entry == null || entry.value() == null ? "not set" : entry.value();
    }
}
