package dev.tidewater.kafka;

import static dev.tidewater.kafka.LoopTime.MS;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Beat;
import dev.tidewater.core.log.Cleanup;
import dev.tidewater.core.log.Cost;
import dev.tidewater.core.log.DeadReplica;
import dev.tidewater.core.log.FenceMemory;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Landmarks;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.replicas.ReplicaMap;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/// The [Log] on Kafka. It has no thread of its own: nothing is sent or received except in [#poll]. Only [#wakeup] may
/// be called from another thread.
public final class KafkaLog implements Log, AutoCloseable {
    private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(60);
    /// How often [#await] looks at a condition that the log itself does not change.
    private static final long AWAIT_STEP_NS = 20 * MS;

    private final LoopTime time = new LoopTime();
    private final AtomicBoolean woken = new AtomicBoolean();
    private final String bootstrap;
    private final Network network;
    private final Routes routes;
    private final ProducerIdentity identity;
    private final OffsetQueries offsets;
    private final PartitionCensus census;
    private final Fetcher fetcher;
    private final KafkaLandmarks landmarks;
    private final SentWatch sent;
    private final Producer producer;
    private final TransactionMarkers transactionMarkers;
    private final FenceWatch fences;
    private final BrokerLimits limits;
    private final LiveSettings settings;

    private KafkaLog(KafkaConfig config) {
        bootstrap = config.bootstrap();
        network = new Network(config, time);
        try {
            routes = new Routes(config, network);
            identity = new ProducerIdentity(config, network, routes);
            settings = new LiveSettings(routes, time);
            offsets = new OffsetQueries(routes, time, settings);
            census = new PartitionCensus(routes, time);
            fetcher = new Fetcher(config, network, routes, offsets);
            landmarks = new KafkaLandmarks(routes, fetcher);
            sent = new SentWatch(landmarks, fetcher::onLoss, time);
            producer = new Producer(config, network, routes, offsets, fetcher, sent);
        } catch (RuntimeException e) {
            network.close();
            throw e;
        }
        limits = new BrokerLimits(routes, time);
        DirectMarkers direct = new DirectMarkers(routes);
        transactionMarkers = new TransactionMarkers(routes, time, direct);
        fences = new FenceWatch(
                fetcher,
                offsets,
                time,
                config.fencing() == Fencing.MARKER ? direct::askFor : transactionMarkers::askFor);
        keep(Beat.of(1));
    }

    /// Blocks until Kafka has given a fresh producer id.
    ///
    /// @throws KafkaException if it refuses, or does not answer within a minute
    public static KafkaLog open(KafkaConfig config) {
        return open(config, OPEN_TIMEOUT);
    }

    public static KafkaLog open(KafkaConfig config, Duration timeout) {
        KafkaLog log = new KafkaLog(config);
        try {
            log.await("a producer id", timeout, () -> log.producerId() >= 0 || log.failure() != null);
            if (log.failure() != null) {
                throw new KafkaException(log.failure());
            }
            return log;
        } catch (RuntimeException e) {
            log.close();
            throw e;
        }
    }

    /// Sends what is ready and takes in what has arrived. If nothing has, it waits until something does, [#wakeup] is
    /// called, or the time-out has passed, which is rounded up to whole milliseconds.
    public void poll(long timeoutNs) {
        time.catchUp();
        long deadlineNs = time.nowNs() + Math.min(timeoutNs, Long.MAX_VALUE / 2);
        int gaps = fetcher.gaps();
        send(timeoutNs == 0);
        boolean done;
        do {
            long waitNs = woken.get() ? 0 : Math.min(deadlineNs, time.wakeNs()) - time.nowNs();
            boolean arrived = network.receive(Math.max(0, waitNs));
            // Only after reading: following a pause of this process, answers look overdue but are waiting.
            if (network.check()) {
                routes.refreshSoon();
            }
            if (arrived || timeoutNs > 0) {
                send(timeoutNs == 0);
            }
            done = arrived || time.nowNs() >= deadlineNs || fetcher.gaps() != gaps;
        } while (!woken.getAndSet(false) && !done && !Thread.currentThread().isInterrupted());
    }

    /// @param isBusy whether the caller goes on at once, perhaps with more of the input that it has
    private void send(boolean isBusy) {
        if (identity.producerId() >= 0) {
            producer.step(identity.producerId(), isBusy && fetcher.holdsInput() ? network.cadence.holdNs() : 0);
        }
        fences.step();
        landmarks.step();
        sent.step();
        fetcher.step();
        offsets.step();
        transactionMarkers.step();
        identity.step();
        limits.step();
        network.startWaiting();
        routes.step();
    }

    /// Polls until `done` holds. For start-up and tools, which may block.
    ///
    /// @param what is being waited for, for the error message
    /// @throws KafkaException if the time-out passes, or Kafka refuses this client from the start
    public void await(String what, Duration timeout, BooleanSupplier done) {
        long deadlineNs = time.exactNs() + timeout.toNanos();
        while (!done.getAsBoolean()) {
            if (network.refusal() != null) {
                throw network.refusal();
            }
            if (Thread.interrupted()) {
                throw new InterruptException("interrupted while waiting for " + what);
            }
            if (time.exactNs() >= deadlineNs) {
                throw new TimeoutException("waited %d s for %s from Kafka at %s; the last problem was: %s"
                        .formatted(timeout.toSeconds(), what, bootstrap, network.lastProblem()));
            }
            poll(AWAIT_STEP_NS);
        }
    }

    /// Makes the current or next [#poll] return without waiting. Safe on any thread.
    public void wakeup() {
        if (!woken.getAndSet(true)) {
            network.wakeup();
        }
    }

    @Override
    public long producerId() {
        return identity.producerId();
    }

    @Override
    public LogReader read(Partition partition, long offset, Isolation isolation) {
        return read(partition, offset, isolation, null);
    }

    @Override
    public LogReader read(Partition partition, long offset, Isolation isolation, @Nullable Landmark seen) {
        return fetcher.resume(routes.route(partition), offset, isolation, seen);
    }

    @Override
    public Landmarks landmarks() {
        return landmarks;
    }

    @Override
    public Appender appender(Partition partition) {
        return producer.appender(partition);
    }

    @Override
    public FenceMemory fenceMemory() {
        return limits.worst();
    }

    /// Blocks until the brokers have been asked how long they remember a fence.
    ///
    /// @throws InvalidConfigurationException if one says that it forgets too soon
    public void checkFenceMemory(Duration timeout) {
        var _ = fenceMemory();
        await("the brokers' settings", timeout, limits::isComplete);
        String fault = fenceMemory().fault();
        if (fault != null) {
            throw new InvalidConfigurationException("Tidewater cannot run on this cluster: " + fault);
        }
    }

    @Override
    public int partitions(String topic) {
        return routes.partitions(topic);
    }

    @Override
    public long partitionsAgeMs(String topic) {
        return census.ageMs(topic);
    }

    @Override
    public void recountPartitions() {
        routes.refreshSoon();
        census.recount();
    }

    @Override
    public String topicId(String topic) {
        return routes.route(new Partition(topic, 0)).topicId.toString();
    }

    @Override
    public @Nullable Cleanup cleanup(String topic) {
        LiveSettings.Told told = settings.of(topic);
        return told == null ? null : told.cleanup();
    }

    @Override
    public CompletableFuture<Long> endOffset(Partition partition) {
        return offsets.end(routes.route(partition));
    }

    @Override
    public CompletableFuture<Long> provenEnd(Partition partition) {
        return offsets.provenEnd(routes.route(partition));
    }

    @Override
    public CompletableFuture<Long> leadersEnd(Partition partition) {
        return offsets.provenLeadersEnd(routes.route(partition));
    }

    @Override
    public CompletableFuture<Long> fence(Partition partition, long producerId) {
        return fences.fence(routes.route(partition), producerId);
    }

    /// An appender may have stopped because of a loss. That is settled first, or it would go with this log.
    @Override
    public @Nullable String failure() {
        return producer.failure() != null && sent.isSure() ? producer.failure() : identity.failure();
    }

    @Override
    public long stalledMs() {
        long sinceNs = Math.min(producer.waitingSinceNs(), Math.min(fetcher.answerDueNs(), offsets.proofDueNs()));
        return network.throttles.unexplainedNs(sinceNs, time.exactNs()) / MS;
    }

    /// While any answer is overdue, [Routes] asks the brokers in turn who leads.
    @Override
    public boolean hasHeardAllBrokers(long withinMs) {
        return routes.hasHeardAllSince(time.exactNs() - withinMs * MS);
    }

    @Override
    public boolean isQueuingForBroker() {
        return routes.liveBrokers().stream().anyMatch(broker -> broker.dialer.isQueuing());
    }

    @Override
    public Map<Partition, Long> withheldMs() {
        return fetcher.withheldMs();
    }

    @Override
    public List<String> silentBrokers() {
        return routes.silentBrokers();
    }

    @Override
    public List<String> silentFollowers() {
        return Stream.of(offsets.silentFollowers().stream(), census.silent(), routes.awaitedBrokers().stream())
                .flatMap(addresses -> addresses)
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public List<DeadReplica> awaitedDead() {
        return offsets.awaitedDead();
    }

    @Override
    public @Nullable String connectionFailure() {
        for (Broker broker : routes.liveBrokers()) {
            if (broker.dialer.failure() != null) {
                return "its last connection to the broker at " + broker + " failed: " + broker.dialer.failure();
            }
        }
        return null;
    }

    ReplicaMap replicaMap() {
        return routes.replicaMap();
    }

    @Override
    public long throttledMs() {
        return network.throttles.recentNs(time.exactNs()) / MS;
    }

    @Override
    public void keep(Beat beat) {
        Instant wall = Instant.now().plusMillis(clockOffsetMs());
        network.cadence.keep(beat, Duration.between(Instant.EPOCH, wall).toNanos() - time.exactNs());
    }

    @Override
    public Map<Cost, Long> takeCosts() {
        return network.takeCosts();
    }

    @Override
    public long clockOffsetMs() {
        return producer.brokerClock.offsetMs();
    }

    @Override
    public Map<Integer, Long> clockOffsetsMs() {
        return producer.brokerClock.offsetsMs();
    }

    @Override
    public boolean knowsClock() {
        return producer.brokerClock.isKnown();
    }

    @Override
    public long fetchedBytes() {
        return fetcher.heldBytes();
    }

    /// Drops the connections at once. Appends that are not acknowledged may or may not be in the log.
    @Override
    public void close() {
        fetcher.close();
        network.close();
    }
}
