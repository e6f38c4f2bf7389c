package dev.tidewater.core.control;

import dev.tidewater.core.message.Effort;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;

/// Works out how many workers the job wants. The figure rises within a minute, and falls only after ten, so that an
/// autoscaler can follow it as it is.
final class Demand {
    /// It is sampled once a second, and averaged over so many samples.
    private static final int SMOOTHED = 30;

    private static final int REMEMBERED = 600;

    /// Newest last.
    private final Deque<Double> threads = new ArrayDeque<>();

    private int samples;
    private double smoothed;
    private double threadsEach = 1;
    private int slowWorkers;

    /// To be called once a second.
    ///
    /// @param owners the writers that have bins, and are not slow
    void add(List<WriterHistory> writers, List<WriterHistory> owners, int slow) {
        if (owners.isEmpty()) {
            return;
        }
        double own = owners.stream().mapToDouble(owner -> owner.gauge.load()).sum();
        double standbys = owners.stream()
                .mapToDouble(owner -> owner.gauge.share(Gauge.SECOND, Effort::standbyUs))
                .sum();
        samples = Math.min(samples + 1, SMOOTHED);
        smoothed += (Math.max(own / Shedding.GOAL, (own + standbys) / Shedding.HOT) - smoothed) / samples;
        if (samples == SMOOTHED) {
            threads.addLast(smoothed);
        }
        if (threads.size() > REMEMBERED) {
            threads.removeFirst();
        }
        threadsEach = writers.size()
                / (double) writers.stream()
                        .map(writer -> writer.slot.worker())
                        .distinct()
                        .count();
        slowWorkers = slow;
    }

    /// It counts the slow ones, which need others beside them. It is empty for the first half minute.
    ///
    /// @param expectedLoad of all writers together in the next hour
    OptionalInt workers(double expectedLoad) {
        return threads.stream()
                .max(Double::compare)
                .map(most -> Math.max(most, expectedLoad / Shedding.GOAL))
                .map(most -> OptionalInt.of((int) Math.ceil(most / threadsEach) + slowWorkers))
                .orElse(OptionalInt.empty());
    }
}
