package dev.tidewater.kafka;

import static dev.tidewater.kafka.AdminCalls.join;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.log.Partition;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;

/// Deletes records that nothing needs. It blocks and throws as [Topics] does.
public final class TopicTrimmer {
    private final Topics topics;

    public TopicTrimmer(Topics topics) {
        this.topics = topics;
    }

    /// Deletes the records that are both before their partition's needed offset and older than `keepAtLeast`, with a
    /// few requests to each broker. Returns the new starts.
    public Map<Partition, Long> trim(Map<Partition, Long> neededOffsets, Duration keepAtLeast) {
        return trim(neededOffsets, keepAtLeast, 0);
    }

    /// The same, but also leaves each partition's records from a timestamp on.
    public Map<Partition, Long> trim(
            Map<Partition, Long> neededOffsets, Duration keepAtLeast, Map<Partition, Long> keptFromMs) {
        Map<TopicPartition, OffsetSpec> sought = keptFromMs.entrySet().stream()
                .collect(toMap(kept -> nameOf(kept.getKey()), kept -> OffsetSpec.forTimestamp(kept.getValue())));
        Map<Partition, Long> needed = new HashMap<>(neededOffsets);
        join(topics.admin().listOffsets(sought).all()).forEach((name, first) -> {
            if (first.offset() >= 0) {
                needed.computeIfPresent(
                        new Partition(name.topic(), name.partition()), (_, offset) -> Math.min(offset, first.offset()));
            }
        });
        return trim(needed, keepAtLeast);
    }

    private static TopicPartition nameOf(Partition partition) {
        return new TopicPartition(partition.topic(), partition.index());
    }

    /// The same as the first, but leaves `spareRecords` more in each partition than either limit asks for.
    public Map<Partition, Long> trim(Map<Partition, Long> neededOffsets, Duration keepAtLeast, long spareRecords) {
        // Offsets of a topic that was made again would delete records that nobody has read.
        neededOffsets.keySet().stream().map(Partition::topic).distinct().forEach(topics::identify);
        Map<Partition, TopicPartition> names =
                neededOffsets.keySet().stream().collect(toMap(key -> key, TopicTrimmer::nameOf));
        // The end comes first: if no record is recent, it must not include one that has arrived since.
        Map<TopicPartition, Long> ends = topics.offsets(names.values(), OffsetSpec.latest());
        long recentMs = Math.max(0, System.currentTimeMillis() - keepAtLeast.toMillis());
        Map<TopicPartition, Long> recent =
                keepAtLeast.isZero() ? ends : topics.offsets(names.values(), OffsetSpec.forTimestamp(recentMs));
        Map<TopicPartition, RecordsToDelete> cuts = new HashMap<>();
        names.forEach((partition, name) -> {
            long firstRecent = requireNonNull(recent.get(name));
            long cut = Math.min(requireNonNull(neededOffsets.get(partition)), requireNonNull(ends.get(name)));
            // Kafka reads -1 as "everything".
            cuts.put(
                    name,
                    RecordsToDelete.beforeOffset(
                            Math.max(0, (firstRecent < 0 ? cut : Math.min(cut, firstRecent)) - spareRecords)));
        });
        Map<Partition, Long> starts = new HashMap<>();
        topics.admin()
                .deleteRecords(cuts)
                .lowWatermarks()
                .forEach((name, deleted) -> starts.put(
                        new Partition(name.topic(), name.partition()),
                        join(deleted).lowWatermark()));
        return starts;
    }
}
