package dev.tidewater.kafka;

import dev.tidewater.core.log.Cost;
import dev.tidewater.core.log.Partition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/// Sends appenders' batches, with all that are ready for one broker in one request.
final class Producer {
    private static final int MAX_SPARE_BYTES = 8 << 20;
    /// Less than a connection's time-out, so that a broker that waits for a follower says so itself.
    private static final int REPLICATION_TIMEOUT_MS = 2500;

    private static final short ALL_REPLICAS = -1;

    final Cadence cadence;
    final Compression compression;
    final BrokerClock brokerClock;
    final SendGuard.Sources sources;
    final SentWatch sent;
    /// Fewer on a small heap, which the size of the fetch buffer follows.
    final SpareBuffers buffers;

    private final Network network;
    private final Routes routes;
    private final LoopTime time;
    private final long lingerNs;
    private final Map<Partition, KafkaAppender> byPartition = new HashMap<>();
    /// Those that have something to do. A writer has one for each lane of every exchange, and most have not.
    private final List<KafkaAppender> active = new ArrayList<>();

    private @Nullable String failure;

    Producer(
            KafkaConfig config,
            Network network,
            Routes routes,
            OffsetQueries offsets,
            Fetcher fetcher,
            SentWatch sent) {
        this.sent = sent;
        this.cadence = network.cadence;
        this.compression = config.compression();
        this.sources = new SendGuard.Sources(routes, offsets, fetcher, network.time);
        this.network = network;
        this.routes = routes;
        this.brokerClock = routes.brokerClock;
        this.time = network.time;
        this.lingerNs = config.lingerNs();
        this.buffers = new SpareBuffers(Math.min(MAX_SPARE_BYTES, config.fetchBufferBytes() / 2));
    }

    KafkaAppender appender(Partition partition) {
        return byPartition.computeIfAbsent(partition, _ -> new KafkaAppender(routes.route(partition), this, time));
    }

    void activate(KafkaAppender appender) {
        active.add(appender);
    }

    @Nullable
    String failure() {
        return failure;
    }

    long waitingSinceNs() {
        long oldestNs = Long.MAX_VALUE;
        for (KafkaAppender appender : active) {
            oldestNs = Math.min(oldestNs, appender.waitingSinceNs());
        }
        return oldestNs;
    }

    /// @param holdNs how long a new batch waits for more records
    void step(long producerId, long holdNs) {
        active.removeIf(KafkaAppender::deactivateIfIdle);
        // By index, since a confirmation runs the writer's code, which may append.
        for (int i = 0; i < active.size(); i++) {
            active.get(i).prepare();
        }
        for (KafkaAppender appender : active) {
            Broker broker = appender.isHeld(holdNs) ? null : appender.destination();
            Pool pool = broker == null ? null : appender.poolAt(broker);
            Connection connection = pool == null ? null : pool.free();
            if (pool != null && connection != null && appender.maySendOver(connection)) {
                send(pool, connection, producerId);
            }
        }
    }

    private void send(Pool pool, Connection connection, long producerId) {
        List<KafkaAppender> ready = new ArrayList<>();
        for (KafkaAppender appender : active) {
            if (pool.equals(appender.poolAt(pool.broker))
                    && pool.broker.equals(appender.destination())
                    && appender.maySendOver(connection)) {
                ready.add(appender);
            }
        }
        if (ready.isEmpty()) {
            return;
        }
        ready.sort(Comparator.comparingLong(KafkaAppender::waitingSinceNs));
        ProduceRequestData request =
                new ProduceRequestData().setAcks(ALL_REPLICAS).setTimeoutMs(REPLICATION_TIMEOUT_MS);
        int count = 0;
        int bytes = 0;
        int allowance = pool.allowance.bytes(time.nowNs());
        // Under a quota each gets a share, so that a ledger's record does not wait for a sink's backlog.
        int share = allowance < ByteAllowance.MOST_BYTES ? Math.ceilDiv(allowance, ready.size()) : allowance;
        while (count < ready.size() && bytes < ByteAllowance.MOST_BYTES) {
            KafkaAppender appender = ready.get(count++);
            MemoryRecords batch = appender.send(producerId, share);
            add(request, appender.route, batch);
            bytes += batch.sizeInBytes();
        }
        List<KafkaAppender> sent = ready.subList(0, count);
        network.count(Cost.BATCH, count);
        if (bytes < OutgoingBatch.FULL_BYTES / 2) {
            pool.rest(lingerNs);
        }
        if (count < ready.size()) {
            time.wakeAt(time.nowNs());
        }
        connection.start(new Call<>(
                Api.PRODUCE,
                request,
                bytes,
                0,
                answer -> onAnswer(sent, answer),
                () -> sent.forEach(KafkaAppender::onLost)));
    }

    private static void add(ProduceRequestData request, Route route, MemoryRecords batch) {
        TopicProduceData topic = request.topicData().find(route.partition.topic(), route.topicId);
        if (topic == null) {
            topic = new TopicProduceData().setName(route.partition.topic()).setTopicId(route.topicId);
            request.topicData().add(topic);
        }
        topic.partitionData()
                .add(new PartitionProduceData()
                        .setIndex(route.partition.index())
                        .setRecords(batch));
    }

    private static void onAnswer(List<KafkaAppender> sent, ProduceResponseData answer) {
        for (KafkaAppender appender : sent) {
            PartitionProduceResponse result = find(answer, appender.route);
            if (result == null) {
                appender.onLost();
            } else {
                appender.onAnswer(result);
            }
        }
    }

    /// An answer names a topic by id or by name, depending on its version.
    private static @Nullable PartitionProduceResponse find(ProduceResponseData answer, Route route) {
        for (TopicProduceResponse topic : answer.responses()) {
            if (route.topicId.equals(topic.topicId()) || route.partition.topic().equals(topic.name())) {
                for (PartitionProduceResponse result : topic.partitionResponses()) {
                    if (result.index() == route.partition.index()) {
                        return result;
                    }
                }
            }
        }
        return null;
    }

    void onRetry(Route route, Errors error) {
        network.warn("append to " + route.partition + ": " + Api.describe(error));
        routes.refreshSoon();
    }

    void onFailure(String reason) {
        if (failure == null) {
            failure = reason;
        }
    }
}
