package dev.tidewater.core.plan;

import dev.tidewater.core.model.LaneId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/// Sets how fast moves go, from what they do to latency. Each worker and the cluster have a share of their limits,
/// which grows while latency stays as it was before the moves, and halves when it does not.
///
/// A lag that was there before the moves is no harm of theirs. A worker that relieves an overloaded one goes at the top
/// pace, since it ends waits of seconds. A share never falls below a floor, so moves finish whatever they do.
public final class Pacer {
    private static final double START = 0.25;
    private static final double FLOOR = 1 / 16.0;
    private static final double GROWTH = 1.5;
    /// At rest a share returns to its start only slowly, so that a move learns from the harm of the last.
    private static final double RECOVERY = 1.05;
    /// How far apart a worker's steps of full weight begin at the top pace. Latency is known a second late, and dozens
    /// of small steps that began together would be over by then.
    private static final double LEAST_GAP_MS = 400;
    /// What half of the top pace adds to that.
    private static final double GAP_MS = 200;
    /// By how much p99 may exceed its usual value: this share of it, or twice its usual swing, or a millisecond.
    private static final double ALLOWANCE = 0.25;

    /// A writer that is further behind than this lags.
    public static final long LAGGING_MS = 500;
    /// About what a step takes besides its copy: chiefly replaying the few seconds that its checkpoint lacks.
    private static final double STEP_SECONDS = 1.3;
    /// The most that a step with little state counts against the limits on steps. Those that run together share a
    /// replay.
    public static final double SMALL_STEP = 0.25;

    /// The least that a step counts, as one does that has only its handoff left.
    public static final double LIGHTEST_STEP = 1 / 16.0;
    /// Replaying this share of a lane counts as much as copying the largest step.
    private static final double FULL_LANE_SHARE = 1 / 8.0;
    /// How quickly the usual latency follows the measured one: slowly during moves, lest it learn their harm.
    private static final double LEARN_AT_REST = 0.1;

    private static final double LEARN_MOVING = 0.02;

    /// A worker's last second, on its slowest thread.
    ///
    /// @param p99Us 0 if it had no events
    public record Reading(long p99Us, long lagMs) {}

    private static final class Gauge {
        double share = START;
        boolean wasHurt;
        double usualUs;
        double swingUs;
        /// Whether it has lagged without a break since before the moves.
        boolean wasLagging;

        boolean isHurt(Reading reading) {
            if (wasLagging) {
                return false;
            }
            double allowanceUs = Math.max(Math.max(usualUs * ALLOWANCE, 2 * swingUs), 1_000);
            return reading.lagMs() > LAGGING_MS || (usualUs > 0 && reading.p99Us() > usualUs + allowanceUs);
        }

        /// A worker that had no events is held to what the others do. Its own first readings, with few bins or with
        /// code that is not compiled yet, would set the bar too high or too low for the rest of the move.
        void assume(Gauge typical) {
            if (usualUs == 0) {
                usualUs = typical.usualUs;
                swingUs = typical.swingUs;
            }
        }

        void learn(long p99Us, boolean moving) {
            double rate = moving ? LEARN_MOVING : LEARN_AT_REST;
            if (usualUs == 0) {
                usualUs = p99Us;
            } else if (p99Us > 0) {
                // One stall must not pass for usual for minutes, nor must the slow seconds of a start.
                double errorUs = Math.min(p99Us - usualUs, 2 * usualUs);
                usualUs += errorUs * (errorUs < -usualUs / 2 && !moving ? 0.5 : rate);
                swingUs = Math.min(swingUs + (Math.abs(errorUs) - swingUs) * rate, usualUs / 2);
            }
        }
    }

    private final PaceLimits limits;
    private final ToIntFunction<LaneId> binsPerLane;
    private final Map<String, Gauge> gauges = new HashMap<>();
    private double clusterShare = START;
    private boolean wasMoving;
    private Set<String> relieving = Set.of();

    public Pacer(PaceLimits limits, ToIntFunction<LaneId> binsPerLane) {
        this.binsPerLane = binsPerLane;
        this.limits = limits;
    }

    /// To be called once a second.
    ///
    /// @param readings of the living workers
    /// @param isMoving whether any step was under way in that second
    public void adjust(Map<String, Reading> readings, boolean isMoving) {
        // A reading is up to a second old, and a short move would otherwise be over before its harm was known.
        boolean moving = isMoving || wasMoving;
        wasMoving = isMoving;
        gauges.keySet().retainAll(readings.keySet());
        Optional<Gauge> typical = moving ? typical() : Optional.empty();
        int hurt = 0;
        for (Map.Entry<String, Reading> entry : readings.entrySet()) {
            Gauge gauge = gauges.computeIfAbsent(entry.getKey(), _ -> new Gauge());
            typical.ifPresent(gauge::assume);
            gauge.wasLagging = entry.getValue().lagMs() > LAGGING_MS && (gauge.wasLagging || !moving);
            boolean isHurt = gauge.isHurt(entry.getValue());
            hurt += isHurt ? 1 : 0;
            gauge.wasHurt = isHurt && moving;
            gauge.share = next(gauge.share, isHurt, moving);
            gauge.learn(entry.getValue().p99Us(), moving);
        }
        // Only a majority points to something shared, such as the store. One slow worker must not slow the others.
        clusterShare = next(clusterShare, hurt * 2 > readings.size(), moving);
    }

    /// The gauge with the median usual latency, among those that have one.
    private Optional<Gauge> typical() {
        List<Gauge> known = gauges.values().stream()
                .filter(gauge -> gauge.usualUs > 0)
                .sorted(Comparator.comparingDouble(gauge -> gauge.usualUs))
                .toList();
        return known.stream().skip(known.size() / 2).findFirst();
    }

    private static double next(double share, boolean hurt, boolean moving) {
        return moving ? Math.clamp(hurt ? share / 2 : share * GROWTH, FLOOR, 1) : Math.min(share * RECOVERY, START);
    }

    /// Says which workers are to be given bins of an overloaded one.
    public void setRelieving(Set<String> workers) {
        relieving = workers;
    }

    private double share(String worker) {
        Gauge gauge = gauges.get(worker);
        return relieving.contains(worker) ? 1 : Math.min(clusterShare, gauge == null ? START : gauge.share);
    }

    private double clusterShare(String worker) {
        return relieving.contains(worker) ? 1 : clusterShare;
    }

    /// How fast a worker may copy.
    ///
    /// @param copyingWorkers how many workers share the cluster's limit
    public long bytesPerSecond(String worker, int copyingWorkers) {
        return (long) Math.min(
                limits.workerBytesPerSecond() * share(worker),
                limits.clusterBytesPerSecond() * clusterShare(worker) / Math.max(1, copyingWorkers));
    }

    /// How many steps may be copying to a worker.
    public int steps(String worker) {
        return (int) Math.ceil(limits.workerSteps() * share(worker));
    }

    /// How long after the start of a step of this weight the worker's next may start.
    public long gapMs(String worker, double weight) {
        return Math.round(weight * fullGapMs(share(worker)));
    }

    private static double fullGapMs(double share) {
        return LEAST_GAP_MS + GAP_MS * (1 / share - 1);
    }

    /// What a step counts as against the limits on steps.
    ///
    /// @param isCopied whether its destination has its bins already
    public double weightOf(Step step, boolean isCopied) {
        if (isCopied) {
            return LIGHTEST_STEP;
        }
        double copy = step.bytes() / (double) Step.MAX_BYTES;
        double replay = step.bins().size() / (binsPerLane.applyAsInt(step.lane()) * FULL_LANE_SHARE);
        return copy >= SMALL_STEP ? 1 : Math.clamp(Math.max(copy, replay), LIGHTEST_STEP, SMALL_STEP);
    }

    /// How many steps may be copying in the whole cluster, for one more to this worker to start.
    public int clusterSteps(String worker) {
        return (int) Math.ceil(limits.clusterSteps() * clusterShare(worker));
    }

    /// How long steps should take: as long as the destination with the most to do.
    public long expectedMs(List<Step> steps) {
        return durationMs(steps, this::share, worker -> !gauges.getOrDefault(worker, new Gauge()).wasHurt);
    }

    /// How long they would take at the slowest pace.
    public long longestMs(List<Step> steps) {
        return durationMs(steps, _ -> FLOOR, _ -> false);
    }

    /// @param grows whether a worker's pace grows as [#adjust] would have it
    private long durationMs(List<Step> steps, ToDoubleFunction<String> share, Predicate<String> grows) {
        Map<String, List<Step>> byWorker =
                steps.stream().collect(Collectors.groupingBy(step -> step.to().worker()));
        long topRate =
                Math.min(limits.workerBytesPerSecond(), limits.clusterBytesPerSecond() / Math.max(1, byWorker.size()));
        return byWorker.entrySet().stream()
                .mapToLong(own -> Math.round(1000
                        * seconds(
                                own.getValue(), topRate, share.applyAsDouble(own.getKey()), grows.test(own.getKey()))))
                .max()
                .orElse(0);
    }

    private double seconds(List<Step> steps, long topRate, double firstShare, boolean grows) {
        double copying = steps.stream().mapToLong(Step::copyBytes).sum() / (double) Math.max(1, topRate);
        double weight = steps.stream()
                .mapToDouble(step -> weightOf(step, step.toStandby()))
                .sum();
        double working = Math.max(copying, weight / limits.workerSteps() * STEP_SECONDS);
        DoubleUnaryOperator secondsAt = share -> Math.max(working / share, weight * fullGapMs(share) / 1000);
        double seconds = STEP_SECONDS;
        double share = firstShare;
        double left = 1;
        for (; grows && share < 1 && left * secondsAt.applyAsDouble(share) > 1; seconds++) {
            left -= 1 / secondsAt.applyAsDouble(share);
            share = next(share, false, true);
        }
        return seconds + left * secondsAt.applyAsDouble(share);
    }
}
