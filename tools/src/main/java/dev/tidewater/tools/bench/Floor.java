package dev.tidewater.tools.bench;

import dev.tidewater.core.log.Partition;
import dev.tidewater.kafka.KafkaConfig;
import dev.tidewater.kafka.replicas.Placement;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The latency of the log alone: a relay that copies each lane to a sink with Tidewater's own client, under the
/// case's load, with as many threads as the case has event loops. Its lanes are on the brokers that have the job's.
/// It goes through the same spells of weather as the job did, but more quickly.
final class Floor {
    /// The batchings that are tried, as the least time between two requests to a broker.
    private static final List<String> INTERVALS_US = List.of("0", "1000");

    private static final int WARM_UP_SECONDS = 2;

    private Floor() {}

    /// The result of the batching with the lowest p99.
    ///
    /// @param timed the time for which the job was measured
    static Latencies.Summary measure(Rig rig, Case spec, Latencies.Phase timed)
            throws IOException, InterruptedException {
        List<Latencies.Summary> results = new ArrayList<>();
        for (String interval : INTERVALS_US) {
            KafkaConfig config = rig.brokers()
                    .config()
                    .withProperty(KafkaConfig.LINGER_US, interval)
                    .withProperty(KafkaConfig.FETCH_INTERVAL_US, interval);
            results.add(
                    run(rig, spec, config, "floor-" + interval, Math.ceilDiv(timed.to() - timed.from(), speed(spec))));
        }
        return results.stream()
                .min(Comparator.comparingDouble(Latencies.Summary::p99Ms))
                .orElseThrow();
    }

    /// How many times as long the job was timed. A run in rough weather is long, since it has a drain and a kill too.
    private static int speed(Case spec) {
        return spec.roughWeather ? 6 : 3;
    }

    private static Latencies.Summary run(Rig rig, Case spec, KafkaConfig config, String name, long seconds)
            throws IOException, InterruptedException {
        Output.Route route = Relay.route(config, name, spec.lanes, spec.durability);
        Path log = rig.dir().resolve(route.input() + ".hlog");
        placeAsTheJob(rig.brokers(), route);
        List<Gate> workers = Stream.generate(Gate::new).limit(spec.workers).toList();
        List<Relay> relays = startRelays(spec, config, route, workers);
        long from;
        try (Load.Run load = rig.load(spec, route).start(spec.rate, Cohorts.NONE, log)) {
            from = Instant.now().getEpochSecond() + 1 + WARM_UP_SECONDS;
            // The job has a worker out of the weather too, which is the one to be killed.
            try (var _ = rig.weather(spec, from, speed(spec), List.copyOf(workers.subList(1, spec.workers)))) {
                load.continueFor(Duration.between(Instant.now(), Instant.ofEpochSecond(from + seconds)));
            }
            boolean complete = load.finish().allAnswered();
            for (Relay relay : relays) {
                relay.finish();
            }
            if (!complete) {
                throw new IllegalStateException("The floor's relay did not pass on every event.");
            }
        } finally {
            relays.forEach(Relay::close);
        }
        return Latencies.read(List.of(log))
                .summary(Output.SCORES.name(), new Latencies.Phase("floor", from, from + seconds));
    }

    /// In rough weather each relay stands in for one writer, so that it holds up as many events.
    private static List<Relay> startRelays(Case spec, KafkaConfig config, Output.Route route, List<Gate> workers) {
        int writers = spec.workers * spec.threads;
        if (!spec.roughWeather) {
            return List.of(new Relay(config, route, Shard.ALL.lanes(spec.lanes), writers));
        }
        return IntStream.range(0, writers)
                .mapToObj(writer -> Relay.ofWriter(
                        config,
                        route,
                        new Shard(writer, writers),
                        spec.lanes,
                        workers.get(writer / spec.threads)::pass))
                .toList();
    }

    /// Three brokers all hold every partition.
    private static void placeAsTheJob(Brokers brokers, Output.Route route) {
        if (brokers.pids().size() > Placement.REPLICAS) {
            Map<Partition, List<Integer>> orders = new HashMap<>();
            brokers.replicas(List.of(Output.Route.FLEET.input())).partitions().forEach((lane, replicas) -> {
                orders.put(new Partition(route.input(), lane.index()), replicas.order());
                orders.put(new Partition(route.answers().topic(), lane.index()), replicas.order());
            });
            brokers.place(orders);
        }
    }
}
