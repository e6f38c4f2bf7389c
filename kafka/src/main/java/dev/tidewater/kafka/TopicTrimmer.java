package dev.tidewater.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.log.Partition;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;

/// Deletes records. It blocks and throws as [Topics] does.
public final class TopicTrimmer {
    /// A retention of over 30,000 years, which nobody else is likely to give.
    static final long MARK_MS = 999_999_999_999_998L;

    private final Topics topics;

    public TopicTrimmer(Topics topics) {
        this.topics = topics;
    }

    /// For each partition, the offset of its first record with a timestamp from the given one on, or else its end.
    public Map<Partition, Long> firstFrom(Map<Partition, Long> timestampsMs) {
        Map<TopicPartition, OffsetSpec> sought = timestampsMs.entrySet().stream()
                .collect(toMap(each -> nameOf(each.getKey()), each -> OffsetSpec.forTimestamp(each.getValue())));
        // The end comes first, since it must not include a record that has arrived after the search.
        Map<TopicPartition, Long> ends = topics.offsets(sought.keySet(), OffsetSpec.latest());
        Map<Partition, Long> offsets = new HashMap<>();
        Map<TopicPartition, OffsetSpec> unfound = new HashMap<>();
        topics.join(topics.admin().listOffsets(sought).all()).forEach((name, first) -> {
            offsets.put(partitionOf(name), first.offset() >= 0 ? first.offset() : requireNonNull(ends.get(name)));
            if (first.offset() < 0) {
                unfound.put(name, OffsetSpec.maxTimestamp());
            }
        });
        // Kafka gives up in a segment whose late records have been trimmed, though later ones have some (KAFKA-21317).
        topics.join(topics.admin().listOffsets(unfound).all()).forEach((name, latest) -> {
            long timestampMs = requireNonNull(timestampsMs.get(partitionOf(name)));
            if (latest.offset() >= 0 && latest.timestamp() >= timestampMs) {
                offsets.merge(partitionOf(name), readUntil(partitionOf(name), timestampMs), Math::min);
            }
        });
        return offsets;
    }

    private long readUntil(Partition partition, long timestampMs) {
        try (BlockingLog log = new BlockingLog(topics)) {
            return log.find(partition, 0, record -> record.timestampMs() >= timestampMs);
        }
    }

    /// The same for all of a topic's partitions, in order.
    public List<Long> firstFrom(String topic, long timestampMs) {
        List<Partition> partitions = IntStream.range(0, topics.identify(topic).partitions())
                .mapToObj(index -> new Partition(topic, index))
                .toList();
        Map<Partition, Long> offsets = firstFrom(partitions.stream().collect(toMap(each -> each, _ -> timestampMs)));
        return partitions.stream().map(offsets::get).toList();
    }

    /// Deletes each partition's records before an offset, with a few requests to each broker. Returns the new starts.
    public Map<Partition, Long> trim(Map<Partition, Long> beforeOffsets) {
        // Offsets of a topic that was made again would delete records that nobody has read.
        beforeOffsets.keySet().stream().map(Partition::topic).distinct().forEach(topics::identify);
        List<TopicPartition> names =
                beforeOffsets.keySet().stream().map(TopicTrimmer::nameOf).toList();
        Map<TopicPartition, RecordsToDelete> cuts = new HashMap<>();
        // Kafka reads -1 as "everything".
        topics.offsets(names, OffsetSpec.latest())
                .forEach((name, end) -> cuts.put(
                        name,
                        RecordsToDelete.beforeOffset(
                                Math.clamp(requireNonNull(beforeOffsets.get(partitionOf(name))), 0, end))));
        Map<Partition, Long> starts = new HashMap<>();
        topics.admin()
                .deleteRecords(cuts)
                .lowWatermarks()
                .forEach((name, deleted) ->
                        starts.put(partitionOf(name), topics.join(deleted).lowWatermark()));
        return starts;
    }

    /// Turns off Kafka's own deletion of a topic's old records, but only after a deletion of nothing has been allowed.
    ///
    /// @param marks whether to set an endless retention instead of -1, so that a later change to -1 shows
    /// @param beforehand runs between the two
    public void takeOver(String topic, boolean marks, Runnable beforehand) {
        trim(Map.of(new Partition(topic, 0), 0L));
        beforehand.run();
        set(topic, TopicConfig.RETENTION_MS_CONFIG, marks ? MARK_MS : TopicSettings.UNLIMITED);
    }

    /// Keeps Kafka from compacting a topic's records before they have this age.
    public void delayCompaction(String topic, Duration lag) {
        set(topic, TopicConfig.MIN_COMPACTION_LAG_MS_CONFIG, lag.toMillis());
    }

    void set(String topic, String setting, long value) {
        Map<ConfigResource, Collection<AlterConfigOp>> change = Map.of(
                new ConfigResource(ConfigResource.Type.TOPIC, topic),
                List.of(new AlterConfigOp(new ConfigEntry(setting, Long.toString(value)), AlterConfigOp.OpType.SET)));
        topics.join(topics.admin().incrementalAlterConfigs(change).all());
    }

    private static TopicPartition nameOf(Partition partition) {
        return new TopicPartition(partition.topic(), partition.index());
    }

    private static Partition partitionOf(TopicPartition name) {
        return new Partition(name.topic(), name.partition());
    }
}
