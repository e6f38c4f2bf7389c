package dev.tidewater.broker;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeQuorumResponseData.ReplicaState;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.apache.kafka.common.requests.DescribeQuorumResponse;
import org.apache.kafka.common.requests.ElectLeadersRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/// Requests to one named Kafka process. Kafka's admin client will not do, since it chooses whom to ask.
final class KafkaCalls {
    private KafkaCalls() {}

    /// The metadata log, as a controller that takes itself for the leader sees it.
    ///
    /// @param ends where each voter's synced copy ended when it last fetched, or -1 if it has not in this epoch
    record Quorum(int leader, int epoch, long committed, Map<Integer, Long> ends) {
        long end() {
            return Collections.max(ends.values());
        }

        Reached reached() {
            Map<Integer, Long> held = new HashMap<>(ends);
            held.replaceAll((_, end) -> end - 1);
            return new Reached(held);
        }
    }

    /// @param inSync includes the leader
    record PartitionState(Partition partition, int leader, List<Integer> inSync) {
        boolean led() {
            return leader != MetadataResponse.NO_LEADER_ID;
        }
    }

    /// @param live the brokers that the controller has not fenced
    record View(String clusterId, Set<Integer> live, List<PartitionState> partitions) {
        List<PartitionState> on(int broker) {
            return partitions.stream()
                    .filter(state -> state.partition.replicas().contains(broker))
                    .toList();
        }

        boolean isInSync(int broker) {
            return live.contains(broker) && on(broker).stream().allMatch(state -> state.inSync.contains(broker));
        }
    }

    /// Empty if no controller leads.
    static Optional<Quorum> latestQuorum(Members members) {
        return Poll.each(members.voterIds(), id -> quorum(members.doors().get(id))).values().stream()
                .flatMap(Optional::stream)
                .max(Comparator.comparingInt(Quorum::epoch));
    }

    /// Empty if the controller does not lead.
    static Optional<Quorum> quorum(InetSocketAddress controller) throws IOException {
        var request = new DescribeQuorumRequest.Builder(
                DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION));
        return ((DescribeQuorumResponse) call(controller, request.build()))
                .data().topics().stream()
                        .flatMap(topic -> topic.partitions().stream())
                        .filter(log -> log.errorCode() == Errors.NONE.code())
                        .map(log -> new Quorum(
                                log.leaderId(),
                                log.leaderEpoch(),
                                log.highWatermark(),
                                log.currentVoters().stream()
                                        .collect(
                                                Collectors.toMap(ReplicaState::replicaId, ReplicaState::logEndOffset))))
                        .findFirst();
    }

    static View view(InetSocketAddress broker) throws IOException {
        var metadata = (MetadataResponse)
                call(broker, MetadataRequest.Builder.allTopics().build());
        return new View(
                metadata.clusterId(),
                metadata.brokers().stream().map(Node::id).collect(Collectors.toSet()),
                metadata.data().topics().stream()
                        .flatMap(topic -> topic.partitions().stream()
                                .map(each -> new PartitionState(
                                        new Partition(
                                                topic.name(),
                                                topic.topicId().toString(),
                                                each.partitionIndex(),
                                                each.replicaNodes()),
                                        each.leaderId(),
                                        each.isrNodes())))
                        .toList());
    }

    /// What came of it shows in a later [#view].
    static void elect(InetSocketAddress controller, ElectionType type, List<Partition> partitions) throws IOException {
        if (!partitions.isEmpty()) {
            var names = partitions.stream().map(Partition::name).toList();
            call(controller, new ElectLeadersRequest.Builder(type, names, (int) Wire.PROMPTLY.toMillis()).build());
        }
    }

    private static AbstractResponse call(InetSocketAddress address, AbstractRequest request) throws IOException {
        return call(address, request, Wire.PROMPTLY);
    }

    static AbstractResponse call(InetSocketAddress address, AbstractRequest request, Duration patience)
            throws IOException {
        RequestHeader header = new RequestHeader(request.apiKey(), request.version(), "tidewater-broker", 0);
        try (Wire wire = Wire.to(address, patience)) {
            wire.send(Utils.toArray(request.serializeWithHeader(header)));
            return AbstractResponse.parseResponse(ByteBuffer.wrap(wire.receive()), header);
        }
    }
}
