package dev.tidewater.tools.bench;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.kafka.replicas.Placement;
import dev.tidewater.tools.Converters;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/// Options that change every case's set-up. Each result states the set-up that it really had.
final class Variation {
    private static final int FEWEST_VEHICLES = 100;
    private static final Duration LONGEST_STALL = Duration.ofSeconds(3);

    @Option(
            names = "--scale",
            paramLabel = "F",
            description = "Multiplies the rate, vehicles, state and backlog. Default: 1.")
    private double scale = 1;

    @Option(names = "--rate", paramLabel = "N", converter = Converters.ToCount.class, description = "Events a second.")
    private @Nullable Integer rate;

    @Option(names = "--state", paramLabel = "SIZE", converter = Converters.ToSize.class, description = "In all.")
    private @Nullable Long stateBytes;

    @Option(names = "--vehicles", paramLabel = "N", converter = Converters.ToCount.class)
    private @Nullable Integer vehicles;

    @Option(names = "--workers", paramLabel = "N", converter = Converters.ToCount.class)
    private @Nullable Integer workers;

    @Option(
            names = "--threads",
            paramLabel = "N",
            converter = Converters.ToCount.class,
            description = "In each worker.")
    private @Nullable Integer threads;

    @Option(names = "--worker-memory", paramLabel = "SIZE", converter = Converters.ToSize.class)
    private @Nullable Long workerMemory;

    @Option(
            names = "--limit-memory",
            paramLabel = "true|false",
            arity = "1",
            description = "Holds each worker to its memory, page cache included. Default: in T2 and the 10g cases.")
    private @Nullable Boolean limited;

    @Option(names = "--brokers", paramLabel = "N", converter = Converters.ToCount.class, description = "From 3 to 24.")
    private @Nullable Integer brokers;

    @Option(names = "--lanes", paramLabel = "N", converter = Converters.ToCount.class)
    private @Nullable Integer lanes;

    @Option(names = "--bins", paramLabel = "N", converter = Converters.ToCount.class)
    private @Nullable Integer bins;

    @Option(
            names = "--extra-warm-up",
            paramLabel = "N",
            converter = Converters.ToCount.class,
            description = "More seconds before the steady phase, for a machine on which compiling takes longer.")
    private int extraWarmUpSeconds;

    @Option(
            names = "--seeded",
            description = "Seeds the state as checkpoints, in place of a prefill. Default: in C1, D1 to D3 and M2-40g.")
    private boolean seeded;

    @Option(
            names = "--disk-stall",
            paramLabel = "TIME",
            converter = Converters.ToDuration.class,
            description = "Has the workers' disks answer nothing for so long in every 4 s.")
    private Duration diskStall = Duration.ZERO;

    Case applyTo(Case spec) {
        if (!(scale > 0 && scale <= 100)) {
            throw new IllegalArgumentException("--scale must be above 0 and at most 100.");
        }
        spec.backlog = (long) Math.ceil(spec.backlog * scale);
        spec.rate = requireNonNullElse(rate, (int) Math.ceil(spec.rate * scale));
        spec.stateBytes = requireNonNullElse(stateBytes, (long) (spec.stateBytes * scale));
        spec.vehicles = requireNonNullElse(vehicles, Math.max(FEWEST_VEHICLES, (int) (spec.vehicles * scale)));
        spec.workers = requireNonNullElse(workers, spec.workers);
        spec.threads = requireNonNullElse(threads, spec.threads);
        spec.workerMemory = requireNonNullElse(workerMemory, spec.workerMemory);
        spec.limited = requireNonNullElse(limited, spec.limited);
        spec.lanes = requireNonNullElse(lanes, spec.lanes);
        spec.bins = requireNonNullElse(bins, spec.bins);
        spec.brokers = requireNonNullElse(brokers, spec.brokers);
        if (spec.brokers < Placement.REPLICAS || spec.brokers > Brokers.MOST) {
            throw new IllegalArgumentException("--brokers must be from 3 to " + Brokers.MOST + ".");
        }
        if (spec.trimmed && spec.brokers > Placement.REPLICAS) {
            throw new IllegalArgumentException(
                    spec.name + " is checked from one broker's files, so it needs exactly three.");
        }
        spec.extraWarmUpSeconds += extraWarmUpSeconds;
        if (diskStall.compareTo(LONGEST_STALL) > 0) {
            throw new IllegalArgumentException("--disk-stall must be at most 3s.");
        }
        spec.diskStall = diskStall;
        spec.seeded |= seeded;
        if (spec.seeded && spec.backlog > 0) {
            throw new IllegalArgumentException("--seeded does not go with " + spec.name + ", which times a backlog.");
        }
        return spec;
    }
}
