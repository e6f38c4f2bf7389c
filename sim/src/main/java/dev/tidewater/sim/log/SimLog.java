package dev.tidewater.sim.log;

import static dev.tidewater.sim.world.Scheduler.MS;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Cleanup;
import dev.tidewater.core.log.FenceMemory;
import dev.tidewater.core.log.Landmark;
import dev.tidewater.core.log.Landmarks;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.Partition;
import dev.tidewater.sim.world.Actor;
import dev.tidewater.sim.world.Dice;
import dev.tidewater.sim.world.Network;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// One thread's client of the [Brokers]. Answers take effect only between that thread's duty cycles.
public final class SimLog implements Log {
    /// How long a client waits for an answer before it connects anew and asks again.
    static final long TIMEOUT_NS = 300 * MS;

    /// Stands for the start of a wait while there is none.
    static final long NOT_WAITING = Long.MAX_VALUE;

    final Brokers brokers;
    final Actor actor;
    final Dice dice;
    final SimLandmarks landmarks = new SimLandmarks(this);
    private final long producerId;
    private final Network network;
    private final Map<Partition, SimAppender> appenders = new LinkedHashMap<>();
    private final List<SimReader> readers = new ArrayList<>();
    private @Nullable String failure;
    /// How far the latest stamp on its appends was ahead of the true time.
    private @Nullable Long stampAheadMs;

    SimLog(Brokers brokers, long producerId, Actor actor, Network network, Dice dice) {
        this.brokers = brokers;
        this.producerId = producerId;
        this.actor = actor;
        this.network = network;
        this.dice = dice;
    }

    @Override
    public Cleanup cleanup(String topic) {
        return brokers.cleanups.getOrDefault(topic, Cleanup.COMPACTED);
    }

    @Override
    public long producerId() {
        return producerId;
    }

    @Override
    public LogReader read(Partition partition, long offset, Isolation isolation) {
        return read(partition, offset, isolation, null);
    }

    @Override
    public LogReader read(Partition partition, long offset, Isolation isolation, @Nullable Landmark seen) {
        SimReader reader = new SimReader(this, brokers.partition(partition), offset, isolation, seen);
        readers.add(reader);
        return reader;
    }

    @Override
    public Landmarks landmarks() {
        return landmarks;
    }

    @Override
    public Appender appender(Partition partition) {
        return appenders.computeIfAbsent(partition, _ -> new SimAppender(this, brokers.partition(partition)));
    }

    @Override
    public FenceMemory fenceMemory() {
        return brokers.toldMemory();
    }

    @Override
    public int partitions(String topic) {
        return brokers.describedPartitions(topic);
    }

    @Override
    public CompletableFuture<Long> endOffset(Partition name) {
        SimPartition partition = brokers.partition(name);
        return ask(partition, () -> brokers.reportedEnd(partition, partition.end()), new CompletableFuture<>());
    }

    @Override
    public CompletableFuture<Long> provenEnd(Partition name) {
        SimPartition partition = brokers.partition(name);
        return ask(partition, partition::end, new CompletableFuture<>());
    }

    @Override
    public CompletableFuture<Long> fence(Partition name, long zombie) {
        SimPartition partition = brokers.partition(name);
        if (!brokers.hasTrios()) {
            return ask(partition, () -> partition.fence(zombie), new CompletableFuture<>());
        }
        return endOffset(name)
                .thenCompose(from -> ask(partition, () -> partition.fence(zombie), new CompletableFuture<>())
                        .thenCompose(marker -> readTo(partition, from, marker)));
    }

    /// A fence counts once its marker has been read back, behind all that was appended since the end was asked for.
    private CompletableFuture<Long> readTo(SimPartition partition, long from, long marker) {
        CompletableFuture<Long> read = new CompletableFuture<>();
        fetchTo(partition, from, marker, read);
        return read;
    }

    private void fetchTo(SimPartition partition, long from, long marker, CompletableFuture<Long> read) {
        Runnable retry = () -> fetchTo(partition, from, marker, read);
        send(partition, retry, () -> {
            long to = Math.min(partition.endOfFetch(from, brokers.batchRecords()), marker + 1);
            replyWith(partition, Isolation.REPLICATED, partition.bytesBetween(from, to), retry, () -> {
                if (to > marker) {
                    read.complete(marker);
                } else {
                    fetchTo(partition, to, marker, read);
                }
            });
        });
    }

    @Override
    public @Nullable String failure() {
        return failure;
    }

    @Override
    public long stalledMs() {
        long sinceNs = nowNs();
        for (SimAppender appender : appenders.values()) {
            sinceNs = Math.min(sinceNs, appender.waitingSinceNs());
        }
        for (SimReader reader : readers) {
            sinceNs = Math.min(sinceNs, reader.overdueSinceNs());
        }
        return (nowNs() - sinceNs) / MS;
    }

    void onStamped(long aheadMs) {
        stampAheadMs = aheadMs;
    }

    @Override
    public long clockOffsetMs() {
        return stampAheadMs == null ? 0 : stampAheadMs - actor.machine().aheadMs();
    }

    /// It knows one broker's clock at a time, which is the least that a real client does.
    @Override
    public Map<Integer, Long> clockOffsetsMs() {
        return stampAheadMs == null ? Map.of() : Map.of(0, clockOffsetMs());
    }

    <T> CompletableFuture<T> ask(SimPartition partition, Supplier<T> request, CompletableFuture<T> answer) {
        Runnable retry = () -> {
            var _ = ask(partition, request, answer);
        };
        send(
                partition,
                retry,
                () -> brokers.queue(partition, 0, () -> {
                    T result = request.get();
                    reply(partition, retry, () -> answer.complete(result));
                }));
        return answer;
    }

    /// Has the partition's leader run a request. If that is lost, this thread runs `retry` after its time-out.
    void send(SimPartition partition, Runnable retry, Runnable request) {
        if (!network.send(actor.machine(), partition, request)) {
            actor.postAfter(TIMEOUT_NS, retry);
        }
    }

    /// Has this thread take in an answer. If that is lost, it runs `retry` after its time-out.
    void reply(SimPartition partition, Runnable retry, Runnable answer) {
        if (!network.send(partition, actor.machine(), () -> actor.post(answer))) {
            actor.postAfter(TIMEOUT_NS, retry);
        }
    }

    /// The same for the answer to a fetch, whose records wait for their turn.
    void replyWith(SimPartition partition, Isolation isolation, long bytes, Runnable retry, Runnable answer) {
        if (isolation == Isolation.REPLICATED) {
            brokers.scans().onFetched(producerId, partition.name(), bytes);
        }
        brokers.countFetched(partition.name(), bytes);
        brokers.queue(partition, bytes, () -> reply(partition, retry, answer));
    }

    void fail(String reason) {
        failure = reason;
    }

    void forget(SimReader reader) {
        readers.remove(reader);
    }

    long nowNs() {
        return actor.machine().scheduler().nowNs() + actor.machine().scheduler().spentNs();
    }
}
