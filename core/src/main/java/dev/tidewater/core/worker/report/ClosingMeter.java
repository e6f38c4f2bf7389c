package dev.tidewater.core.worker.report;

import dev.tidewater.core.message.Closing;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Finds a sink's [Closing] among its sampled records. A job's own code may say when its windows close or its timers
/// fire, so its graph does not tell.
final class ClosingMeter {
    /// So many samples of one logical time, within one report, are a burst.
    private static final int LEAST_SAMPLES = 16;
    /// A shorter burst is not worth keeping out of.
    private static final long LEAST_MS = 50;

    /// Bursts that come sooner are the batches of a backlog.
    private static final long LEAST_PERIOD_MS = 1_000;

    private static final int KEPT_BURSTS = 256;

    private record Burst(long timeMs, int samples, long records, long lastsMs) {
        Burst plus(Burst more) {
            return new Burst(timeMs, samples + more.samples, records + more.records, Math.max(lastsMs, more.lastsMs));
        }
    }

    private final NavigableMap<Long, Burst> bursts = new TreeMap<>();
    private long presentMs;

    /// Takes in a sample that stands for so many records.
    void add(long timeMs, long records, long latencyMs) {
        presentMs = timeMs + latencyMs;
        bursts.merge(timeMs, new Burst(timeMs, 1, records, latencyMs), Burst::plus);
    }

    /// Ends a report's period. Late windows close in small bursts of their own, so only the large ones count. Their
    /// measure is the second largest, since the largest may have followed a backlog.
    @Nullable
    Closing take() {
        bursts.values().removeIf(burst -> burst.samples() < LEAST_SAMPLES);
        while (bursts.size() > KEPT_BURSTS) {
            bursts.pollFirstEntry();
        }
        if (bursts.size() < 2) {
            return null;
        }
        long usual = bursts.values().stream()
                .map(Burst::records)
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(1);
        List<Burst> large = bursts.reversed().values().stream()
                .filter(burst -> burst.records() >= usual / 2)
                .limit(2)
                .toList();
        Burst last = large.getFirst();
        Burst before = large.getLast();
        long lastsMs = Math.max(last.lastsMs(), before.lastsMs());
        long periodMs = last.timeMs() - before.timeMs();
        boolean isRegular = periodMs >= LEAST_PERIOD_MS && presentMs - last.timeMs() < 2 * periodMs;
        return isRegular && lastsMs >= LEAST_MS ? new Closing(last.timeMs(), periodMs, lastsMs) : null;
    }
}
