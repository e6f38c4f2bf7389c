package dev.tidewater.tools.bench;

import dev.tidewater.kafka.Durability;
import dev.tidewater.node.config.Values;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// One case's set-up and targets. It starts as the standard set-up, which [Cases] and then the options change.
final class Case {
    static final long MIB = 1 << 20;
    static final long GIB = 1 << 30;
    static final int WINDOW_SECONDS = 10;

    /// A limit on one figure.
    record Target(String figure, boolean atMost, double limit) {
        boolean isMetBy(double value) {
            return atMost ? value <= limit : value >= limit;
        }
    }

    final String name;
    final String meaning;

    int workers = 4;
    int threads = 1;
    /// Whether a further worker starts, with no bins, before the load does.
    boolean spare;

    /// How many racks the workers say that they are in, or 0 if they name none.
    int racks;

    int brokers = 3;
    /// Whether some of the workers and brokers stutter, from the steady phase on. See [Weather].
    boolean roughWeather;

    /// For how long in every four seconds the workers' disks answer nothing.
    Duration diskStall = Duration.ZERO;

    int lanes = 4;
    /// Of each later stage, or 0 for the default.
    int exchangeLanes;

    int bins = 1024;
    long workerMemory = 2 * GIB;
    /// Whether the system holds each worker to its memory, page cache included, and a peer to the sum.
    boolean limited;

    Durability durability = Durability.REPLICATED;
    /// Whether bins have the usual standbys. The peers have none.
    boolean standbys = true;

    int vehicles = 100_000;
    long stateBytes = GIB;

    /// Whether the state is seeded as checkpoints, and not built by a prefill.
    boolean seeded;

    int rate = 50_000;
    /// Whether Kafka's own producer sends the events, unless an option says otherwise.
    boolean stockProducer;
    /// Whether the job keeps its vehicles' windows with timers of its own.
    boolean ownTimers;
    /// Whether the job declares Java's partitioner.
    boolean declaresPartitioner = true;
    /// Whether the job reads its input through a bridge.
    boolean bridged;
    /// Lengthens the usual warm-up.
    int extraWarmUpSeconds;

    /// If positive, so many events wait in the log before the engine starts, and throughput is measured.
    long backlog;
    /// How many processors the engine gets for a backlog.
    int cores = 4;

    @Nullable
    Disturbance disturbance;
    /// How long [Disturbance#PAUSE_SENDER] lasts, or a lost rack is away.
    Duration pause = Duration.ZERO;
    /// Whether the floor is measured too.
    boolean floor;
    /// Whether the logs are trimmed during the run, with one copy kept for the check, as three would not fit.
    boolean trimmed;

    final List<Target> targets = new ArrayList<>();
    /// The options of each peer that has a counterpart of this case.
    final Map<Peer.Kind, String> peers = new EnumMap<>(Peer.Kind.class);

    Case(String name, String meaning) {
        this.name = name;
        this.meaning = meaning;
    }

    void atMost(String figure, double limit) {
        targets.add(new Target(figure, true, limit));
    }

    void atLeast(String figure, double limit) {
        targets.add(new Target(figure, false, limit));
    }

    boolean needsFrailWorker() {
        return disturbance == Disturbance.LOSE_PACKETS || disturbance == Disturbance.SLOW_WORKER_DISK;
    }

    String setUp() {
        return "%d workers of %d threads and %s, %d lanes, %d bins%s, %s, %d vehicles, %s of state, %s%s%s%s"
                .formatted(
                        workers,
                        threads,
                        Values.sizeText(workerMemory),
                        lanes,
                        bins,
                        standbys ? "" : " with no standbys",
                        Values.word(durability),
                        vehicles,
                        Values.sizeText(stateBytes),
                        backlog > 0 ? "a backlog of " + backlog + " on " + cores + " cores" : rate + " events/s",
                        brokers == 3 ? "" : ", " + brokers + " brokers",
                        roughWeather ? ", in rough weather" : "",
                        diskStall.isZero() ? "" : ", disks that stall for " + diskStall.toMillis() + " ms in 4 s");
    }
}
