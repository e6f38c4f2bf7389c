package dev.tidewater.sim.log;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.restore.TopicFacts;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Answers a restore's questions from simulated brokers.
public record SimFacts(Brokers brokers) implements TopicFacts {
    @Override
    public boolean exists(String topic) {
        return !brokers.partitions(topic).isEmpty();
    }

    @Override
    public List<Long> startOffsets(String topic) {
        return inOrder(topic).map(SimPartition::start).toList();
    }

    @Override
    public List<Long> endOffsets(String topic) {
        return inOrder(topic).map(SimPartition::end).toList();
    }

    private Stream<SimPartition> inOrder(String topic) {
        return IntStream.range(0, brokers.partitions(topic).size())
                .mapToObj(index -> brokers.partition(new Partition(topic, index)));
    }

    @Override
    public boolean isLost(Sighting seen) {
        return brokers.partition(seen.partition()).hasLost(seen.landmark());
    }

    @Override
    public boolean hasRecordBefore(String topic, long timeMs) {
        return inOrder(topic)
                .flatMap(partition -> partition.records().stream())
                .anyMatch(record -> record.timestampMs() < timeMs);
    }
}
