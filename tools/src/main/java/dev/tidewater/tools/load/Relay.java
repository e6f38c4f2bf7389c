package dev.tidewater.tools.load;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.Durability;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.TopicSetup;
import dev.tidewater.kafka.Topics;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.StockKafka;
import dev.tidewater.tools.Tasks;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/// Copies new records from lanes to a sink with Tidewater's own client, and does nothing else. Its latency is the
/// log's alone.
public final class Relay implements AutoCloseable {
    private static final long POLL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Output.Route route;
    private final RelayShare share;
    private final Runnable onWake;
    private final Tasks<Boolean> threads;
    private volatile boolean stopped;

    /// Copies all of these lanes' records.
    public Relay(KafkaConfig config, Output.Route route, List<Integer> lanes, int threadCount) {
        this(config, route, lanes, threadCount, RelayShare.ALL, () -> {});
    }

    /// Copies, on one thread, as much of the same lanes as one writer of so many owns at first.
    ///
    /// @param onWake is called whenever that thread has heard from Kafka, and may hold it up
    public static Relay ofWriter(KafkaConfig config, Output.Route route, Shard writer, int lanes, Runnable onWake) {
        RelayShare share = new RelayShare(writer, lanes);
        return new Relay(config, route, share.lanes(), 1, share, onWake);
    }

    private Relay(
            KafkaConfig config,
            Output.Route route,
            List<Integer> lanes,
            int threadCount,
            RelayShare share,
            Runnable onWake) {
        this.onWake = onWake;
        this.route = route;
        this.share = share;
        threads = new Tasks<>("relay", threadCount);
        try (StockKafka kafka = new StockKafka(config.clientProperties())) {
            for (List<Integer> some : Tasks.deal(lanes, threadCount)) {
                Map<Partition, Long> ends = kafka.ends(some.stream()
                        .map(lane -> new Partition(route.input(), lane))
                        .toList());
                threads.start(() -> copy(config, ends));
            }
        }
    }

    /// The route `NAME.in` to `NAME.out`, whose topics it makes if they are missing.
    public static Output.Route route(KafkaConfig config, String name, int lanes, Durability durability) {
        Output.Route route = route(name);
        try (Topics topics = Topics.open(config)) {
            new TopicSetup(topics)
                    .create(
                            List.of(
                                    new Topic(route.input(), lanes, Topic.Use.SOURCE),
                                    new Topic(route.answers().topic(), lanes, Topic.Use.SINK)),
                            durability);
        }
        return route;
    }

    static Output.Route route(String name) {
        return Output.Route.passThrough(name + ".in", name + ".out");
    }

    private boolean copy(KafkaConfig config, Map<Partition, Long> offsets) {
        record Pipe(int lane, LogReader from, Appender to) {}
        try (KafkaLog log = KafkaLog.open(config)) {
            List<Pipe> pipes = offsets.entrySet().stream()
                    .map(start -> new Pipe(
                            start.getKey().index(),
                            log.read(start.getKey(), start.getValue(), Log.Isolation.COMMITTED),
                            log.appender(new Partition(
                                    route.answers().topic(), start.getKey().index()))))
                    .toList();
            while (!stopped) {
                log.poll(POLL_NS);
                onWake.run();
                for (Pipe pipe : pipes) {
                    for (LogRecord record = pipe.from.peek(); record != null; record = pipe.from.peek()) {
                        if (share.has(pipe.lane, record.key())) {
                            pipe.to.append(record.key(), record.value());
                        }
                        pipe.from.advance();
                    }
                }
            }
            return true;
        }
    }

    /// Throws what stopped a thread, if anything did.
    public void finish() throws InterruptedException {
        stopped = true;
        threads.join();
    }

    @Override
    public void close() {
        stopped = true;
        threads.close();
    }
}
