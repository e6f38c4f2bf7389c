package dev.tidewater.tools.bench;

import dev.tidewater.core.log.Appender;
import dev.tidewater.core.log.Log;
import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Partition;
import dev.tidewater.core.model.Topic;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.KafkaLog;
import dev.tidewater.kafka.Topics;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.Tasks;
import dev.tidewater.tools.load.Cohorts;
import dev.tidewater.tools.load.Latencies;
import dev.tidewater.tools.load.Load;
import dev.tidewater.tools.load.Output;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/// The latency of the log alone: a relay that copies each lane to a sink with Tidewater's own client, under the
/// case's load, with as many threads as the case has event loops.
final class Floor {
    /// The batchings that are tried, as the least time between two requests to a broker.
    private static final List<String> INTERVALS_US = List.of("0", "1000");

    private static final long POLL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int WARM_UP_SECONDS = 2;

    private final Output.Route route;
    private volatile boolean stopped;

    private Floor(String name) {
        route = Output.Route.passThrough(name + ".in", name + ".out");
    }

    /// The result of the batching with the lowest p99.
    static Latencies.Summary measure(Rig rig, Case spec) throws IOException, InterruptedException {
        List<Latencies.Summary> results = new ArrayList<>();
        for (String interval : INTERVALS_US) {
            KafkaConfig config = rig.brokers()
                    .config()
                    .withProperty(KafkaConfig.LINGER_US, interval)
                    .withProperty(KafkaConfig.FETCH_INTERVAL_US, interval);
            results.add(new Floor("floor-" + interval).run(rig, spec, config));
        }
        return results.stream()
                .min(Comparator.comparingDouble(Latencies.Summary::p99Ms))
                .orElseThrow();
    }

    private Latencies.Summary run(Rig rig, Case spec, KafkaConfig config) throws IOException, InterruptedException {
        try (Topics topics = Topics.open(config)) {
            topics.create(
                    List.of(
                            new Topic(route.input(), spec.lanes, Topic.Use.SOURCE),
                            new Topic(route.answers().topic(), spec.lanes, Topic.Use.SINK)),
                    spec.durability);
        }
        Path log = rig.dir().resolve(route.input() + ".hlog");
        int seconds = Math.ceilDiv(rig.seconds(), 3);
        long from;
        try (Tasks<Boolean> relays = new Tasks<>("relay", spec.lanes);
                Load.Run load = rig.load(spec, route).start(spec.rate, Cohorts.NONE, log)) {
            Tasks.deal(Shard.ALL.lanes(spec.lanes), spec.workers * spec.threads)
                    .forEach(lanes -> relays.start(() -> relay(config, lanes)));
            from = Instant.now().getEpochSecond() + 1 + WARM_UP_SECONDS;
            load.continueFor(Duration.between(Instant.now(), Instant.ofEpochSecond(from + seconds)));
            boolean complete = load.finish().allAnswered();
            stopped = true;
            relays.join();
            if (!complete) {
                throw new IllegalStateException("The floor's relay did not pass on every event.");
            }
        }
        return Latencies.read(List.of(log))
                .summary(Output.SCORES.name(), new Latencies.Phase("floor", from, from + seconds));
    }

    private boolean relay(KafkaConfig config, List<Integer> lanes) {
        try (KafkaLog log = KafkaLog.open(config)) {
            List<LogReader> readers = lanes.stream()
                    .map(lane -> log.read(new Partition(route.input(), lane), 0, Log.Isolation.COMMITTED))
                    .toList();
            List<Appender> appenders = lanes.stream()
                    .map(lane -> log.appender(new Partition(route.answers().topic(), lane)))
                    .toList();
            while (!stopped && !Thread.currentThread().isInterrupted()) {
                log.poll(POLL_NS);
                for (int i = 0; i < readers.size(); i++) {
                    LogReader reader = readers.get(i);
                    for (LogRecord record = reader.peek(); record != null; record = reader.peek()) {
                        appenders.get(i).append(record.key(), record.value());
                        reader.advance();
                    }
                }
            }
            return true;
        }
    }
}
