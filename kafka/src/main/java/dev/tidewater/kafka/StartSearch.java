package dev.tidewater.kafka;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Partition;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/// Finds where a reader of committed records begins if it is to start at a time. It blocks and throws as [Topics] does.
public final class StartSearch {
    private StartSearch() {}

    /// For each partition in turn, the offset of its first committed record with a timestamp from the given one on, or
    /// else its end. It waits for an open transaction that may hold that record.
    ///
    /// Kafka's own search gives only a lower bound. It also finds markers and aborted records, and it gives up
    /// after one segment, whose late records may have been removed.
    public static List<Long> firstFrom(Topics topics, String topic, long timestampMs) {
        List<Long> bounds = ask(topics, topic, OffsetSpec.forTimestamp(timestampMs), IsolationLevel.READ_UNCOMMITTED);
        try (BlockingLog log = new BlockingLog(topics)) {
            return IntStream.range(0, bounds.size())
                    .mapToObj(index -> log.find(
                            new Partition(topic, index),
                            Math.max(0, bounds.get(index)),
                            record -> record.timestampMs() >= timestampMs))
                    .toList();
        }
    }

    /// For each partition in turn, where it ends for such a reader: before its first open transaction.
    public static List<Long> stableEnds(Topics topics, String topic) {
        return ask(topics, topic, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
    }

    private static List<Long> ask(Topics topics, String topic, OffsetSpec which, IsolationLevel isolation) {
        List<TopicPartition> names =
                Topics.partitions(topic, topics.identify(topic).partitions()).toList();
        Map<TopicPartition, OffsetSpec> sought = names.stream().collect(Collectors.toMap(name -> name, _ -> which));
        var found = AdminCalls.retrying(
                AdminCalls.NEWS_TIMEOUT,
                () -> AdminCalls.join(topics.admin()
                        .listOffsets(sought, new ListOffsetsOptions(isolation))
                        .all()));
        return names.stream()
                .map(name -> requireNonNull(found.get(name)).offset())
                .toList();
    }
}
