package dev.tidewater.tools.bench;

import static java.util.Objects.requireNonNull;

import dev.tidewater.tools.load.Cohorts;
import dev.tidewater.tools.load.Latencies;
import dev.tidewater.tools.load.Latencies.Phase;
import dev.tidewater.tools.load.Latencies.Summary;
import dev.tidewater.tools.load.Load;
import dev.tidewater.tools.load.Output;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/// Runs a case under an open-loop load: prefill, warm-up, a steady phase, and then any disturbance with its aftermath.
final class LatencyTrial {
    private static final String SCORES = Output.SCORES.name();
    /// Long enough for the prefill's windows to close.
    private static final int WARM_UP_SECONDS = Case.WINDOW_SECONDS + 2;

    private final Rig rig;
    private final Case spec;
    private final Engine engine;
    private final Map<String, Double> figures = new LinkedHashMap<>();
    private final List<Phase> phases = new ArrayList<>();

    LatencyTrial(Rig rig, Case spec, Engine engine) {
        this.rig = rig;
        this.spec = spec;
        this.engine = engine;
    }

    Result run(String engineName) throws IOException, InterruptedException {
        engine.start();
        Load load = rig.load(spec, Output.Route.FLEET);
        Rig.progress("building the state");
        if (spec.seeded && engine instanceof Tidewater) {
            // Owners take checkpoints sooner once they have had some input.
            load.backlog(spec.rate);
        } else {
            load.prefillAndWait();
        }
        Path log = rig.dir().resolve("latency.hlog");
        try (Load.Run run = load.start(spec.rate, engine.prepare(), log)) {
            drive(run);
            if (spec.limited) {
                List<Long> living = engine.pids().stream()
                        .filter(pid -> ProcessHandle.of(pid).isPresent())
                        .toList();
                figures.put("disk_read_mib", (double) Processors.diskReadBytes(living) / Case.MIB);
                figures.put("peak_resident_mib", (double) Processors.peakResidentBytes(living) / Case.MIB);
            }
            engine.heal();
            Load.Totals totals = run.finish();
            if (!totals.allAnswered()) {
                throw new IllegalStateException(
                        "Only " + totals.scoresReceived() + " of " + totals.scoresDue() + " scores came.");
            }
        }
        Latencies latencies = Latencies.read(List.of(log));
        System.err.print(latencies.table(phases).indent(2));
        System.err.print(engine.explain(
                        new Phase("", phases.getFirst().from(), phases.getLast().to()))
                .indent(2));
        if (spec.disturbance == null) {
            describeSteady(latencies, phases.getFirst());
        } else {
            compare(latencies, phases.get(0), phases.get(1), phases.get(2));
        }
        if (spec.roughWeather) {
            describeWeather(latencies);
        }
        figures.putAll(engine.incidents());
        Map<String, List<Latencies.Point>> series = new TreeMap<>();
        latencies.names().forEach(name -> series.put(name, latencies.points(name)));
        Rig.progress("checking every output");
        return new Result(spec.name, engineName, rig.setUp(spec), figures, engine.verify(), phases, series);
    }

    private void drive(Load.Run run) throws IOException, InterruptedException {
        long start =
                Instant.now().getEpochSecond() + 1 + Math.min(WARM_UP_SECONDS, rig.seconds()) + spec.extraWarmUpSeconds;
        Rig.progress("sending " + spec.rate + " events/s");
        Phase steady = new Phase("steady", start, start + rig.seconds());
        try (var _ = rig.weather(spec, start, 1, spec.roughWeather ? engine.exposedWorkers() : List.of())) {
            try (UsageMeter usage = new UsageMeter(engine, rig.brokers().pids())) {
                continueUntil(run, start);
                usage.start();
                continueUntil(run, steady.to());
                figures.putAll(usage.figures());
            }
            figures.put("events_per_cpu_s", spec.rate / requireNonNull(figures.get(UsageMeter.ENGINE_CORES)));
            phases.add(steady);
            disturb(run, steady);
        }
    }

    private void disturb(Load.Run run, Phase steady) throws InterruptedException {
        if (spec.disturbance != null) {
            Rig.progress(spec.meaning);
            if (spec.disturbance.hasRushHours()) {
                run.beginRushHours(Disturber.RUSH_TURN);
            } else if (spec.disturbance == Disturbance.SURGE) {
                run.beginSurge();
            }
            long startNs = System.nanoTime();
            Map<String, Double> own = engine.disturb(spec.disturbance);
            figures.put("done_s", (System.nanoTime() - startNs) / 1e9);
            figures.putAll(own);
            Phase during = new Phase("during", steady.to(), Instant.now().getEpochSecond() + 1);
            // Whole windows, where the steady phase has them, so that both hold the same share of closings.
            int unit = rig.seconds() % Case.WINDOW_SECONDS == 0 ? Case.WINDOW_SECONDS : 1;
            long seconds = Math.ceilDiv(during.to() - during.from() + rig.seconds() * 3L / 2, unit) * unit;
            phases.addAll(List.of(during, new Phase("and after", during.from(), during.from() + seconds)));
            continueUntil(run, during.from() + seconds);
        }
    }

    private static void continueUntil(Load.Run run, long second) throws InterruptedException {
        run.continueFor(Duration.between(Instant.now(), Instant.ofEpochSecond(second)));
    }

    private void describeSteady(Latencies latencies, Phase steady) {
        Summary scores = latencies.summary(SCORES, steady);
        put("scores_p50_ms", scores, scores.p50Ms());
        put("scores_p99_ms", scores, scores.p99Ms());
        put("scores_p999_ms", scores, scores.p999Ms());
        put("scores_max_ms", scores, scores.maxMs());
        for (Output output : Output.Route.FLEET.others()) {
            Summary other = latencies.summary(output.name(), steady);
            put(output.name() + "_p99_ms", other, other.p99Ms());
        }
    }

    private void compare(Latencies latencies, Phase steady, Phase during, Phase whole) {
        Summary before = latencies.summary(SCORES, steady);
        Summary scores = latencies.summary(SCORES, whole);
        put("steady_scores_p50_ms", before, before.p50Ms());
        put("steady_scores_p99_ms", before, before.p99Ms());
        put("scores_p99_ms", scores, scores.p99Ms());
        ratio("p99_ratio", scores, before);
        Summary moving = latencies.summary(SCORES, during);
        put("during_p99_ms", moving, moving.p99Ms());
        ratio("during_p99_ratio", moving, before);
        Summary after = latencies.summary(SCORES, new Phase("after", during.to(), whole.to()));
        ratio("after_p99_ratio", after, before);
        put("worst_second_p99_ms", scores, scores.worstSecondP99Ms());
        put("scores_max_ms", scores, scores.maxMs());
        Summary moved = latencies.summary(Cohorts.MOVED, whole);
        put("moved_p99_ms", moved, moved.p99Ms());
        ratio("moved_p99_ratio", moved, before);
        Summary victim = latencies.summary(Cohorts.WATCHED, whole);
        if (victim.count() > 0) {
            Summary others = latencies.summary(Cohorts.STAYED, whole);
            put("others_p99_ms", others, others.p99Ms());
            ratio("others_p99_ratio", others, before);
            put(
                    "victim_max_ms",
                    victim,
                    latencies
                            .summary(Cohorts.WATCHED, new Phase("", whole.from(), Long.MAX_VALUE))
                            .maxMs());
            put("victim_recovered_s", victim, (double) Promptness.secondsUntilWithin(
                    Promptness.PROMPT_MS, latencies, Cohorts.WATCHED, new Phase("", whole.from(), Long.MAX_VALUE)));
        }
        put("prompt_s", scores, (double) Promptness.secondsUntilPrompt(latencies, SCORES, steady, whole));
        for (Output output : Output.Route.FLEET.others()) {
            Summary other = latencies.summary(output.name(), whole);
            double promptSeconds = (double) Promptness.secondsUntilPrompt(latencies, output.name(), steady, whole);
            figures.computeIfPresent("prompt_s", (_, seconds) -> Math.max(seconds, promptSeconds));
            put(output.name() + "_max_ms", other, other.maxMs());
            put(
                    output.name() + "_extra_ms",
                    other,
                    other.maxMs() - latencies.summary(output.name(), steady).maxMs());
            put(output.name() + "_p99_ms", other, other.p99Ms());
            ratio(output.name() + "_p99_ratio", other, latencies.summary(output.name(), steady));
            ratio(
                    output.name() + "_during_p99_ratio",
                    latencies.summary(output.name(), during),
                    latencies.summary(output.name(), steady));
        }
    }

    private void describeWeather(Latencies latencies) {
        Phase steady = phases.getFirst();
        figures.put(
                "windows_per_closing",
                (double) latencies
                                .summary(Output.VEHICLE_WINDOWS.name(), steady)
                                .count()
                        * Case.WINDOW_SECONDS
                        / rig.seconds());
        Double killedAt = figures.get(DrainAndKill.KILLED_AT);
        if (killedAt != null) {
            Phase before = new Phase(WeatherFigures.BEFORE_KILL, steady.from(), steady.to() + killedAt.longValue());
            figures.putAll(WeatherFigures.of(latencies, before));
        }
        figures.putAll(WeatherFigures.of(
                latencies,
                new Phase(WeatherFigures.RUN, steady.from(), phases.getLast().to())));
    }

    /// A figure of no records is left out, and so misses its target.
    private void put(String figure, Summary source, double value) {
        if (source.count() > 0) {
            figures.put(figure, value);
        }
    }

    private void ratio(String figure, Summary of, Summary to) {
        if (to.count() > 0) {
            put(figure, of, of.p99Ms() / to.p99Ms());
        }
    }
}
