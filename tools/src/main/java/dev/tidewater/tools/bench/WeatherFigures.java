package dev.tidewater.tools.bench;

import dev.tidewater.tools.load.Latencies;
import dev.tidewater.tools.load.Latencies.Phase;
import dev.tidewater.tools.load.Latencies.Summary;
import dev.tidewater.tools.load.Output;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/// Each sink's latency in rough weather, in milliseconds and in floors.
final class WeatherFigures {
    /// The phase from the start of the steady one until a worker is killed.
    static final String BEFORE_KILL = "before_kill";
    /// The phase that has all others.
    static final String RUN = "run";

    private static final List<String> SINKS = Stream.concat(
                    Stream.of(Output.SCORES), Output.Route.FLEET.others().stream())
            .map(Output::name)
            .toList();

    private WeatherFigures() {}

    /// Such as `run_alerts_p99_ms`. A sink with no output has no figure.
    static Map<String, Double> of(Latencies latencies, Phase phase) {
        Map<String, Double> figures = new LinkedHashMap<>();
        for (String sink : SINKS) {
            Summary summary = latencies.summary(sink, phase);
            if (summary.count() > 0) {
                figures.put("%s_%s_p50_ms".formatted(phase.name(), sink), summary.p50Ms());
                figures.put("%s_%s_p99_ms".formatted(phase.name(), sink), summary.p99Ms());
            }
        }
        return figures;
    }

    /// Such as `run_alerts_p99_floors`, for each of those that a case has a target on.
    static Map<String, Double> inFloors(Case spec, Map<String, Double> figures, Summary floor) {
        Map<String, Double> ratios = new LinkedHashMap<>();
        for (Case.Target target : spec.targets) {
            String name = target.figure();
            Double ms = name.endsWith("_floors") ? figures.get(name.replace("_floors", "_ms")) : null;
            if (ms != null) {
                ratios.put(name, ms / (name.contains("_p50_") ? floor.p50Ms() : floor.p99Ms()));
            }
        }
        return ratios;
    }
}
