package dev.tidewater.tools.bench;

import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.load.Cohorts;
import dev.tidewater.tools.load.Latencies;
import dev.tidewater.tools.load.Load;
import dev.tidewater.tools.load.Output;
import dev.tidewater.tools.load.Relay;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/// The latency of the log alone: a relay that copies each lane to a sink with Tidewater's own client, under the
/// case's load, with as many threads as the case has event loops.
final class Floor {
    /// The batchings that are tried, as the least time between two requests to a broker.
    private static final List<String> INTERVALS_US = List.of("0", "1000");

    private static final int WARM_UP_SECONDS = 2;

    private Floor() {}

    /// The result of the batching with the lowest p99.
    static Latencies.Summary measure(Rig rig, Case spec) throws IOException, InterruptedException {
        List<Latencies.Summary> results = new ArrayList<>();
        for (String interval : INTERVALS_US) {
            KafkaConfig config = rig.brokers()
                    .config()
                    .withProperty(KafkaConfig.LINGER_US, interval)
                    .withProperty(KafkaConfig.FETCH_INTERVAL_US, interval);
            results.add(run(rig, spec, config, "floor-" + interval));
        }
        return results.stream()
                .min(Comparator.comparingDouble(Latencies.Summary::p99Ms))
                .orElseThrow();
    }

    private static Latencies.Summary run(Rig rig, Case spec, KafkaConfig config, String name)
            throws IOException, InterruptedException {
        Output.Route route = Relay.route(config, name, spec.lanes, spec.durability);
        Path log = rig.dir().resolve(route.input() + ".hlog");
        int seconds = Math.ceilDiv(rig.seconds(), 3);
        long from;
        try (Relay relay = new Relay(config, route, Shard.ALL.lanes(spec.lanes), spec.workers * spec.threads);
                Load.Run load = rig.load(spec, route).start(spec.rate, Cohorts.NONE, log)) {
            from = Instant.now().getEpochSecond() + 1 + WARM_UP_SECONDS;
            load.continueFor(Duration.between(Instant.now(), Instant.ofEpochSecond(from + seconds)));
            boolean complete = load.finish().allAnswered();
            relay.finish();
            if (!complete) {
                throw new IllegalStateException("The floor's relay did not pass on every event.");
            }
        }
        return Latencies.read(List.of(log))
                .summary(Output.SCORES.name(), new Latencies.Phase("floor", from, from + seconds));
    }
}
