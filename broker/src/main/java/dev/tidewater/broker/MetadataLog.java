package dev.tidewater.broker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.metadata.BrokerRegistrationChangeRecord;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.PartitionChangeRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.RegisterBrokerRecord;
import org.apache.kafka.common.metadata.RemoveTopicRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.metadata.BrokerRegistrationFencingChange;
import org.apache.kafka.metadata.LeaderConstants;
import org.apache.kafka.metadata.MetadataRecordSerde;
import org.apache.kafka.raft.ElectionState;
import org.apache.kafka.raft.FileQuorumStateStore;
import org.apache.kafka.server.common.KRaftVersion;
import org.apache.kafka.snapshot.SnapshotPath;
import org.apache.kafka.snapshot.Snapshots;
import org.apache.kafka.storage.internals.log.LogFileUtils;

/// One broker's copy of Kafka's metadata: a snapshot, if there is one yet, and the log after it.
record MetadataLog(LogFiles files) {
    record Place(String topicId, int number) {}

    private record TopicReplicas(String name, Map<Integer, List<Integer>> byNumber) {}

    LogEnd end() throws IOException {
        // Kafka syncs this log before it acknowledges, so only its very end can be torn.
        LogEnd end = files.endFrom(Long.MAX_VALUE);
        return snapshot()
                .map(SnapshotPath::snapshotId)
                .map(id -> new LogEnd(id.offset(), id.epoch(), id.epoch(), 0))
                .filter(snapshot -> snapshot.offset() > 0)
                .filter(snapshot -> end.batchEpoch() == LogEnd.NO_EPOCH || snapshot.isAheadOf(end))
                .orElse(end);
    }

    /// Returns an offset before which all is on the disk. Kafka syncs only a controller's copy.
    long sync() throws IOException {
        long end = end().offset();
        for (Path segment : files.files(LogFileUtils.LOG_FILE_SUFFIX)) {
            Utils.flushFileIfExists(segment);
        }
        Utils.flushDir(files.dir());
        return end;
    }

    /// Throws if a batch is bad, other than at the log's very end, or if a snapshot is cut short.
    void check() throws IOException {
        if (files.endFrom(0).offset() < files.endFrom(Long.MAX_VALUE).offset()) {
            throw new IOException("a batch of the log is damaged");
        }
        for (Path snapshot : files.files(".checkpoint")) {
            long sound = 0;
            boolean lacksFooter = false;
            try (Batches batches = LogFiles.open(snapshot, 0)) {
                for (MemoryRecords one = batches.next(); one != null; one = batches.next()) {
                    sound += one.sizeInBytes();
                    lacksFooter = (lacksFooter || is(ControlRecordType.SNAPSHOT_HEADER, one))
                            && !is(ControlRecordType.SNAPSHOT_FOOTER, one);
                }
            }
            if (sound == 0 || lacksFooter || sound < Files.size(snapshot)) {
                throw new IOException(snapshot + " is damaged");
            }
        }
    }

    private static boolean is(ControlRecordType type, MemoryRecords one) {
        if (one.firstBatch().isControlBatch()) {
            for (Record each : one.records()) {
                if (ControlRecordType.parse(each.key()) == type) {
                    return true;
                }
            }
        }
        return false;
    }

    int election() {
        return elections().readElectionState().map(ElectionState::epoch).orElse(0);
    }

    /// Has the controller start in this epoch, with no leader and no vote.
    void skipToElection(int epoch, List<Integer> voters) throws IOException {
        Files.createDirectories(files.dir());
        elections()
                .writeElectionState(
                        ElectionState.withUnknownLeader(epoch, Set.copyOf(voters)), KRaftVersion.KRAFT_VERSION_0);
    }

    private FileQuorumStateStore elections() {
        return new FileQuorumStateStore(
                files.dir().resolve(FileQuorumStateStore.DEFAULT_FILE_NAME).toFile());
    }

    List<Partition> partitions() throws IOException {
        Map<Uuid, TopicReplicas> topics = new HashMap<>();
        read(message -> apply(message, topics));
        List<Partition> all = new ArrayList<>();
        topics.forEach((id, topic) -> topic.byNumber.forEach(
                (number, replicas) -> all.add(new Partition(topic.name, id.toString(), number, replicas))));
        return all;
    }

    /// The topics that it has known as compacted.
    Set<String> compacted() throws IOException {
        return topicsWith(
                TopicConfig.CLEANUP_POLICY_CONFIG, value -> value.contains(TopicConfig.CLEANUP_POLICY_COMPACT));
    }

    /// The topics that it has known to turn off the sync of each append.
    Set<String> unsynced() throws IOException {
        return topicsWith(TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG, value -> !value.equals("1"));
    }

    private Set<String> topicsWith(String name, Predicate<String> value) throws IOException {
        Set<String> topics = new HashSet<>();
        read(message -> {
            if (message instanceof ConfigRecord setting
                    && setting.name().equals(name)
                    && value.test(String.valueOf(setting.value()))) {
                topics.add(setting.resourceName());
            }
        });
        return topics;
    }

    /// Each partition's leader epoch, which rises with every record that names a leader.
    Map<Place, Integer> leaderEpochs() throws IOException {
        Map<Place, Integer> epochs = new HashMap<>();
        read(message -> {
            switch (message) {
                case PartitionRecord made ->
                    epochs.put(new Place(made.topicId().toString(), made.partitionId()), made.leaderEpoch());
                case PartitionChangeRecord change
                when change.leader() != LeaderConstants.NO_LEADER_CHANGE ->
                    epochs.computeIfPresent(
                            new Place(change.topicId().toString(), change.partitionId()), (_, epoch) -> epoch + 1);
                default -> {}
            }
        });
        return epochs;
    }

    /// The brokers, by the `directory.id` of each folder that they have registered.
    Map<String, Integer> owners() throws IOException {
        Map<String, Integer> owners = new HashMap<>();
        read(message -> {
            if (message instanceof RegisterBrokerRecord broker) {
                broker.logDirs().forEach(id -> owners.put(id.toString(), broker.brokerId()));
            }
        });
        return owners;
    }

    /// For each broker, an offset that its own copy is known to have held. A broker's epoch is the offset of its
    /// registration, and Kafka unfences it only once it has read that.
    Map<Integer, Long> reached() throws IOException {
        Map<Integer, Long> reached = new TreeMap<>();
        read(message -> {
            switch (message) {
                case RegisterBrokerRecord known
                when !known.fenced() -> reached.put(known.brokerId(), known.brokerEpoch());
                case BrokerRegistrationChangeRecord change
                when change.fenced() == BrokerRegistrationFencingChange.UNFENCE.value() ->
                    reached.put(change.brokerId(), change.brokerEpoch());
                default -> {}
            }
        });
        return reached;
    }

    private void read(Consumer<ApiMessage> visitor) throws IOException {
        long from = 0;
        Optional<SnapshotPath> snapshot = snapshot();
        if (snapshot.isPresent()) {
            from = snapshot.get().snapshotId().offset();
            try (Batches batches = LogFiles.open(snapshot.get().path(), 0)) {
                for (MemoryRecords one = batches.next(); one != null; one = batches.next()) {
                    visit(one, visitor);
                }
            }
        }
        files.read(from, one -> visit(one, visitor));
    }

    private static void visit(MemoryRecords one, Consumer<ApiMessage> visitor) {
        if (!one.firstBatch().isControlBatch()) {
            for (Record each : one.records()) {
                visitor.accept(MetadataRecordSerde.INSTANCE
                        .read(new ByteBufferAccessor(each.value()), each.valueSize())
                        .message());
            }
        }
    }

    private static void apply(ApiMessage message, Map<Uuid, TopicReplicas> topics) {
        switch (message) {
            case TopicRecord made -> topics.put(made.topicId(), new TopicReplicas(made.name(), new TreeMap<>()));
            case RemoveTopicRecord removed -> topics.remove(removed.topicId());
            case PartitionRecord made -> place(topics, made.topicId(), made.partitionId(), made.replicas());
            case PartitionChangeRecord change
            when change.replicas() != null -> place(topics, change.topicId(), change.partitionId(), change.replicas());
            default -> {}
        }
    }

    private static void place(Map<Uuid, TopicReplicas> topics, Uuid id, int number, List<Integer> replicas) {
        Optional.ofNullable(topics.get(id)).ifPresent(topic -> topic.byNumber.put(number, replicas));
    }

    private Optional<SnapshotPath> snapshot() throws IOException {
        List<Path> all = files.files(".checkpoint");
        return all.isEmpty() ? Optional.empty() : Snapshots.parse(all.getLast());
    }
}
