package dev.tidewater.node.job;

import static java.util.stream.Collectors.toSet;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.log.Sighting;
import dev.tidewater.core.model.SourceOrder;
import dev.tidewater.core.restore.Allowances;
import dev.tidewater.core.restore.Handover;
import dev.tidewater.core.restore.TopicFacts;
import dev.tidewater.kafka.BlockingLog;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.Topics;
import dev.tidewater.state.savepoint.Savepoint;
import dev.tidewater.state.savepoint.SavepointManifest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Answers a restore's questions from Kafka.
///
/// @param bound a connection that knows the topics of the savepoint's job
record KafkaFacts(Topics topics, KafkaConfig bound) implements TopicFacts {
    /// The `former` is null if no job wrote the savepoint.
    static Handover handover(
            Topics kafka, KafkaConfig connection, Savepoint savepoint, @Nullable SavedCode former, Allowances allowed) {
        List<Sighting> landmarks = savepoint.manifest().landmarks();
        if (former == null) {
            return new Handover(
                    new KafkaFacts(kafka, connection), savepoint.succession(null, Set.of()), null, landmarks, allowed);
        }
        JobRecord job = former.job();
        Set<String> existing = kafka.names();
        SavepointManifest.Tables tables = savepoint.manifest().tables();
        Map<String, String> ids = new HashMap<>(tables == null ? Map.of() : tables.topicIds());
        job.topics().forEach((name, topic) -> ids.put(name, topic.id()));
        Set<String> shared = ids.entrySet().stream()
                .filter(topic -> existing.contains(topic.getKey())
                        && kafka.identify(topic.getKey()).id().equals(topic.getValue()))
                .map(Map.Entry::getKey)
                .collect(toSet());
        // The operator may have added partitions since.
        KafkaConfig bound =
                job.bind(connection, former.layout()).withGrowing(job.topics().keySet());
        return new Handover(
                new KafkaFacts(kafka, bound),
                savepoint.succession(job.spec(), shared),
                former.layout(),
                landmarks,
                allowed);
    }

    @Override
    public boolean exists(String topic) {
        return topics.exists(topic);
    }

    @Override
    public List<Long> startOffsets(String topic) {
        return topics.startOffsets(topic);
    }

    @Override
    public List<Long> endOffsets(String topic) {
        return topics.endOffsets(topic);
    }

    @Override
    public boolean isLost(Sighting seen) {
        try (BlockingLog log = new BlockingLog(bound)) {
            return log.isLost(seen);
        }
    }

    @Override
    public boolean hasRecordBefore(String topic, long timeMs) {
        List<Long> starts = startOffsets(topic);
        List<Long> ends = endOffsets(topic);
        boolean[] found = {false};
        try (BlockingLog log = new BlockingLog(topics)) {
            for (int index = 0; index < starts.size() && !found[0]; index++) {
                long end = ends.get(index);
                log.readWhile(new Partition(topic, index), starts.get(index), record -> {
                    found[0] = record.timestampMs() > SourceOrder.FIRST_MS && record.timestampMs() < timeMs;
                    return !found[0] && record.offset() + 1 < end;
                });
            }
        }
        return found[0];
    }
}
