package dev.tidewater.tools.bench;

import dev.tidewater.tools.Machine;
import dev.tidewater.tools.Shard;
import dev.tidewater.tools.load.Load;
import dev.tidewater.tools.load.Output;
import dev.tidewater.tools.load.TrafficOptions;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;

/// What one run of a case has to work with.
///
/// @param dir its own, which is deleted afterwards
/// @param seconds the length of a steady phase, from which the other phases' follow
/// @param settings further settings for Tidewater's nodes
record Rig(
        Brokers brokers,
        Path dir,
        int basePort,
        TrafficOptions traffic,
        int seconds,
        Map<String, String> settings,
        MemoryLimit limit) {
    /// What a backlog is written with.
    private static final int FLOOD_RATE = 1_400_000;

    Load load(Case spec, Output.Route route) {
        return new Load(
                brokers.stock(),
                route,
                traffic.traffic(spec.vehicles, spec.stateBytes),
                traffic.settings(
                        brokers.config(),
                        brokers.stock(),
                        Shard.ALL,
                        spec.backlog > 0 ? FLOOD_RATE : spec.rate,
                        spec.stockProducer));
    }

    /// The case's weather, which the traffic's seed fixes, from a second of the wall clock until it is closed.
    Weather weather(Case spec, long fromSecond, double speed, List<Machine> workers) {
        long seed = traffic.traffic(spec.vehicles, spec.stateBytes).seed();
        return new Weather(
                seed,
                Instant.ofEpochSecond(fromSecond),
                speed,
                spec.roughWeather ? List.of(workers, brokers.machines()) : List.of());
    }

    String setUp(Case spec) {
        return spec.setUp() + limit.describe();
    }

    static void progress(String message) {
        System.err.println("  " + message);
    }
}
