package dev.tidewater.kafka;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/// A replica of one partition, which tells of its leader and its end by whatever a test has it believe.
final class ScriptedBroker implements AutoCloseable {
    static final String TOPIC = "in";
    private static final String HOST = "127.0.0.1";
    private static final Uuid TOPIC_ID = Uuid.randomUuid();

    record Belief(int leader, int epoch, List<Integer> inSync, long replicatedEnd, long end) {}

    final AtomicInteger offsetRequests = new AtomicInteger();
    final AtomicInteger connections = new AtomicInteger();
    /// The connections that it has yet to take wait for this.
    volatile CompletableFuture<Void> admission = CompletableFuture.completedFuture(null);

    volatile String clusterId = "own";
    /// The newest versions that it offers, where those are not Kafka's. -1 stands for none.
    volatile Map<ApiKeys, Integer> newest = Map.of();
    /// Its one record, at offset 0, is in remote storage. Like Kafka 3.7, it reads that only within the fetch's wait.
    volatile int remoteReadMs;

    /// If it has any, it serves these batches instead, which have one record each.
    volatile List<byte[]> batches = List.of();

    /// How many more offsets than batches its log has.
    volatile int missingBatches;

    /// The brokers whose sessions have ended, which Kafka no longer lists.
    volatile Set<Integer> fenced = Set.of();

    /// The topic's `min.insync.replicas`, or null if the client may not read its settings.
    volatile @Nullable Integer minInSync = 2;

    /// False once the partition has been moved away from it.
    volatile boolean isReplica = true;

    volatile Belief belief;
    /// What its metadata says, if that is not its belief.
    volatile @Nullable Belief described;

    private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final List<ScriptedBroker> cluster;

    /// @param cluster all brokers, by id
    ScriptedBroker(List<ScriptedBroker> cluster, Belief belief) throws IOException {
        this.cluster = cluster;
        this.belief = belief;
        Thread.ofVirtual().start(this::accept);
    }

    String address() {
        return HOST + ":" + server.getLocalPort();
    }

    private void accept() {
        try {
            while (true) {
                Socket client = server.accept();
                connections.incrementAndGet();
                Thread.ofVirtual().start(() -> serve(client));
            }
        } catch (IOException _) {
            // It was closed.
        }
    }

    private void serve(Socket client) {
        try (client) {
            admission.join();
            DataInputStream in = new DataInputStream(client.getInputStream());
            DataOutputStream out = new DataOutputStream(client.getOutputStream());
            while (true) {
                ByteBuffer request = ByteBuffer.wrap(in.readNBytes(in.readInt()));
                if (server.isClosed()) {
                    return;
                }
                RequestHeader header = RequestHeader.parse(request);
                var reply = header.toResponseHeader();
                byte[] bytes = Utils.toArray(RequestUtils.serialize(
                        reply.data(), reply.headerVersion(), answer(header, request), header.apiVersion()));
                out.writeInt(bytes.length);
                out.write(bytes);
            }
        } catch (IOException _) {
            // The client has gone.
        }
    }

    private ApiMessage answer(RequestHeader header, ByteBuffer body) {
        return switch (header.apiKey()) {
            case API_VERSIONS -> versions();
            case INIT_PRODUCER_ID -> new InitProducerIdResponseData().setProducerId(1);
            case METADATA -> metadata(Objects.requireNonNullElse(described, belief));
            case LIST_OFFSETS ->
                offsets(belief, ListOffsetsRequest.parse(new ByteBufferAccessor(body), header.apiVersion()));
            case OFFSET_FOR_LEADER_EPOCH ->
                epochEnds(
                        belief, new OffsetForLeaderEpochRequestData(new ByteBufferAccessor(body), header.apiVersion()));
            case FETCH ->
                fetch(FetchRequest.parse(new ByteBufferAccessor(body), header.apiVersion())
                        .data());
            case DESCRIBE_CONFIGS -> settings(minInSync);
            default -> throw new AssertionError(header);
        };
    }

    private ApiMessage versions() {
        var answer = new ApiVersionsResponseData();
        ApiKeys.clientApis().forEach(key -> answer.apiKeys().add(ApiVersionsResponse.toApiVersion(key)));
        newest.forEach((key, version) -> answer.apiKeys().find(key.id).setMaxVersion(version.shortValue()));
        return answer;
    }

    private static ApiMessage settings(@Nullable Integer minInSync) {
        var result = new DescribeConfigsResponseData.DescribeConfigsResult().setResourceName(TOPIC);
        if (minInSync == null) {
            result.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
        } else {
            result.configs()
                    .add(new DescribeConfigsResponseData.DescribeConfigsResourceResult()
                            .setName("min.insync.replicas")
                            .setValue(minInSync.toString()));
        }
        return new DescribeConfigsResponseData().setResults(List.of(result));
    }

    private ApiMessage metadata(Belief now) {
        var answer = new MetadataResponseData().setClusterId(clusterId);
        cluster.forEach(broker -> answer.brokers()
                .add(new MetadataResponseBroker()
                        .setNodeId(cluster.indexOf(broker))
                        .setHost(HOST)
                        .setPort(broker.server.getLocalPort())));
        answer.brokers().removeIf(broker -> fenced.contains(broker.nodeId()));
        var partition = new MetadataResponsePartition()
                .setLeaderId(now.leader())
                .setLeaderEpoch(now.epoch())
                .setReplicaNodes(cluster.stream().map(cluster::indexOf).toList())
                .setIsrNodes(now.inSync());
        answer.topics()
                .add(new MetadataResponseTopic()
                        .setName(TOPIC)
                        .setTopicId(TOPIC_ID)
                        .setPartitions(List.of(partition)));
        return answer;
    }

    private ApiMessage fetch(FetchRequestData request) {
        long offset = request.topics().getFirst().partitions().getFirst().fetchOffset();
        PartitionData data = offset == Long.MAX_VALUE
                ? diverging(belief)
                : batches.isEmpty() ? remote(request) : local(batches, offset);
        return new FetchResponseData()
                .setResponses(List.of(new FetchResponseData.FetchableTopicResponse()
                        .setTopicId(TOPIC_ID)
                        .setPartitions(List.of(data))));
    }

    private static PartitionData diverging(Belief now) {
        return new PartitionData()
                .setHighWatermark(now.replicatedEnd())
                .setDivergingEpoch(new FetchResponseData.EpochEndOffset()
                        .setEpoch(now.epoch())
                        .setEndOffset(now.end()));
    }

    /// Like Kafka, it searches by the offsets in the batches, and ends by its own count. It finds nothing behind a bad
    /// length, nor that batch itself if the length is far too great.
    private PartitionData local(List<byte[]> log, long offset) {
        int end = log.size() + missingBatches;
        ByteArrayOutputStream served = new ByteArrayOutputStream();
        int first = offset < end ? 0 : log.size();
        while (first < log.size() && ByteBuffer.wrap(log.get(first)).getLong() < offset) {
            first = excessLength(log.get(first)) == 0 ? first + 1 : log.size();
        }
        if (first < log.size() && excessLength(log.get(first)) <= 1) {
            log.subList(first, log.size()).forEach(served::writeBytes);
        }
        return new PartitionData()
                .setErrorCode((offset > end ? Errors.OFFSET_OUT_OF_RANGE : Errors.NONE).code())
                .setHighWatermark(end)
                .setLastStableOffset(end)
                .setRecords(MemoryRecords.readableRecords(ByteBuffer.wrap(served.toByteArray())));
    }

    private static int excessLength(byte[] batch) {
        return BatchFormat.LEADER_EPOCH + ByteBuffer.wrap(batch).getInt(BatchFormat.LENGTH) - batch.length;
    }

    private PartitionData remote(FetchRequestData request) {
        boolean isRead = request.maxWaitMs() >= remoteReadMs
                && request.topics().getFirst().partitions().getFirst().fetchOffset() == 0;
        return new PartitionData()
                .setHighWatermark(1)
                .setLastStableOffset(1)
                .setRecords(
                        isRead
                                ? MemoryRecords.withRecords(
                                        0, Compression.NONE, belief.epoch(), new SimpleRecord(1, new byte[] {7}))
                                : MemoryRecords.EMPTY);
    }

    /// Like Kafka 4.5, it takes any asker but a consumer for a broker, which the job has no permission to be.
    private ApiMessage offsets(Belief now, ListOffsetsRequest request) {
        offsetRequests.incrementAndGet();
        var asked = request.topics().getFirst().partitions().getFirst();
        Errors error = request.replicaId() == ListOffsetsRequest.CONSUMER_REPLICA_ID
                ? refusal(now, asked.currentLeaderEpoch())
                : Errors.TOPIC_AUTHORIZATION_FAILED;
        var result = new ListOffsetsPartitionResponse().setErrorCode(error.code());
        if (error == Errors.NONE) {
            boolean isStart = !batches.isEmpty() && asked.timestamp() != ListOffsetsRequest.LATEST_TIMESTAMP;
            result.setOffset(isStart ? 0 : now.replicatedEnd());
        }
        return new ListOffsetsResponseData()
                .setTopics(List.of(new ListOffsetsTopicResponse().setName(TOPIC).setPartitions(List.of(result))));
    }

    private ApiMessage epochEnds(Belief now, OffsetForLeaderEpochRequestData request) {
        offsetRequests.incrementAndGet();
        var topic = new OffsetForLeaderTopicResult().setTopic(TOPIC);
        for (var asked : request.topics().find(TOPIC).partitions()) {
            Errors error = refusal(now, asked.currentLeaderEpoch());
            topic.partitions()
                    .add(new EpochEndOffset()
                            .setErrorCode(error.code())
                            .setEndOffset(error == Errors.NONE ? now.end() : -1));
        }
        var answer = new OffsetForLeaderEpochResponseData();
        answer.topics().add(topic);
        return answer;
    }

    /// In the order of Kafka's checks.
    private Errors refusal(Belief now, int epoch) {
        if (isReplica && epoch != now.epoch()) {
            return epoch < now.epoch() ? Errors.FENCED_LEADER_EPOCH : Errors.UNKNOWN_LEADER_EPOCH;
        }
        return isReplica && now.leader() == cluster.indexOf(this) ? Errors.NONE : Errors.NOT_LEADER_OR_FOLLOWER;
    }

    @Override
    public void close() throws IOException {
        server.close();
    }
}
