package dev.tidewater.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.tidewater.core.log.Partition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;

/// A consumer group's offsets. Tidewater never joins one. It blocks and throws as [Topics] does.
public record ConsumerGroup(Topics topics, String name) {
    public boolean hasMembers() {
        try {
            var groups = topics.admin().describeConsumerGroups(List.of(name)).describedGroups();
            return !topics.join(requireNonNull(groups.get(name))).members().isEmpty();
        } catch (GroupIdNotFoundException _) {
            return false;
        }
    }

    /// By partition, what it has committed in a topic. It waits for a transaction that is committing any.
    public Map<Integer, Long> offsetsIn(String topic) {
        var stable = new ListConsumerGroupOffsetsOptions().requireStable(true);
        Map<Integer, Long> offsets = new TreeMap<>();
        topics.join(topics.admin().listConsumerGroupOffsets(name, stable).partitionsToOffsetAndMetadata())
                .forEach((partition, committed) -> {
                    if (committed != null && partition.topic().equals(topic)) {
                        offsets.put(partition.partition(), committed.offset());
                    }
                });
        return offsets;
    }

    /// Kafka refuses this while the group has members.
    public void commit(Map<Partition, Long> offsets) {
        Map<TopicPartition, OffsetAndMetadata> all = offsets.entrySet().stream()
                .collect(toMap(
                        each -> new TopicPartition(
                                each.getKey().topic(), each.getKey().index()),
                        each -> new OffsetAndMetadata(each.getValue())));
        topics.join(topics.admin().alterConsumerGroupOffsets(name, all).all());
    }
}
