package dev.tidewater.core.coordinator.load;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/// The share of full speed at which moves may go, for each worker and for the cluster. It grows while every sink's
/// latency stays as it was without them, and halves when one's does not. It has a floor, so that moves always end.
final class Paces {
    static final double FLOOR = 1 / 16.0;
    static final double GROWTH = 1.5;
    private static final double START = 0.25;
    /// At rest a pace returns to its start only slowly, so that a move learns from the harm of the last.
    private static final double RECOVERY = 1.05;
    /// By how much a p99 may exceed its usual peaks, besides a millisecond for rounding.
    private static final double ALLOWANCE = 1.25;

    private static final int KEPT_READINGS = 20;

    /// A sink's p99 in the latest seconds that had output, and that moves cannot have harmed.
    private record Baseline(Deque<Long> p99sMs) {
        void add(long p99Ms) {
            p99sMs.addLast(p99Ms);
            if (p99sMs.size() > KEPT_READINGS) {
                p99sMs.removeFirst();
            }
        }

        /// The second highest, so that a closing counts and a single stall does not.
        long peakMs() {
            return p99sMs.stream().sorted(Comparator.reverseOrder()).limit(2).reduce(Long.MAX_VALUE, Math::min);
        }
    }

    private static final class Gauge {
        final Map<String, Baseline> sinks = new HashMap<>();
        double pace = START;
        boolean isHurt;
        /// Whether it has lagged without a break since before the moves, which is no harm of theirs.
        boolean wasLagging;
    }

    private final Map<String, Gauge> gauges = new HashMap<>();
    private double clusterPace = START;
    private boolean wasMoving;

    /// Takes in a second of the living workers.
    void adjust(Map<String, Reading> readings, boolean isMoving) {
        // A reading is up to a second old, and a short move would otherwise be over before its harm was known.
        boolean moving = isMoving || wasMoving;
        wasMoving = isMoving;
        gauges.keySet().retainAll(readings.keySet());
        Map<String, List<Long>> typical = new HashMap<>();
        Function<String, Baseline> first = sink ->
                new Baseline(new ArrayDeque<>(moving ? typical.computeIfAbsent(sink, this::typical) : List.of()));
        readings.forEach(
                (worker, reading) -> adjust(gauges.computeIfAbsent(worker, _ -> new Gauge()), reading, moving, first));
        // Only a majority points to something shared, such as the store. One slow worker must not slow the others.
        long hurt = gauges.values().stream().filter(gauge -> gauge.isHurt).count();
        clusterPace = next(clusterPace, 2 * hurt > readings.size(), moving);
    }

    /// Latency that stays high at the floor has another cause, such as the bins that a worker has gained. Going slowly
    /// would not lower it, so it becomes the usual one.
    private static void adjust(Gauge gauge, Reading reading, boolean moving, Function<String, Baseline> first) {
        gauge.wasLagging = reading.lags() && (gauge.wasLagging || !moving);
        boolean isLate = reading.lags();
        for (Map.Entry<String, Long> p99Ms : reading.p99sMs().entrySet()) {
            Baseline usual = gauge.sinks.computeIfAbsent(p99Ms.getKey(), first);
            isLate |= p99Ms.getValue() - 1 > usual.peakMs() * ALLOWANCE;
            if ((!moving || gauge.pace <= FLOOR || usual.p99sMs().isEmpty()) && !reading.lags()) {
                usual.add(p99Ms.getValue());
            }
        }
        gauge.isHurt = isLate && moving && !gauge.wasLagging;
        gauge.pace = next(gauge.pace, gauge.isHurt, moving);
    }

    /// A worker that gets its first bins is held to what the others do. Its own first readings, with few bins or with
    /// code that is not compiled yet, would set the bar too high or too low.
    private List<Long> typical(String sink) {
        List<Baseline> known = gauges.values().stream()
                .map(gauge -> gauge.sinks.get(sink))
                .filter(Objects::nonNull)
                .sorted(Comparator.comparingLong(Baseline::peakMs))
                .toList();
        return known.isEmpty()
                ? List.of()
                : List.copyOf(known.get(known.size() / 2).p99sMs());
    }

    private static double next(double pace, boolean hurt, boolean moving) {
        return moving ? Math.clamp(hurt ? pace / 2 : pace * GROWTH, FLOOR, 1) : Math.min(pace * RECOVERY, START);
    }

    double ofCluster() {
        return clusterPace;
    }

    double of(String worker) {
        Gauge gauge = gauges.get(worker);
        return Math.min(clusterPace, gauge == null ? START : gauge.pace);
    }

    boolean isHurt(String worker) {
        Gauge gauge = gauges.get(worker);
        return gauge != null && gauge.isHurt;
    }
}
