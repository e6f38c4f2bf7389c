package dev.tidewater.core.worker.report;

import dev.tidewater.core.message.Usage;
import dev.tidewater.core.worker.output.SinkProbe;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/// A writer's recent samples of one sink.
final class SinkMeter {
    /// Latencies keep so many leading bits, and so are at most an eighth too high.
    private static final int LATENCY_BITS = 4;
    /// The slowest of fewer says little, so a quiet sink's are kept for a later report.
    private static final int LEAST_RECORDS = 20;

    private final RecentSums<Long> recent = new RecentSums<>();
    private final Histogram sinceReport = new Histogram(2);
    private final ClosingMeter closings = new ClosingMeter();

    void onAcknowledged(SinkProbe.Sent sent, long presentMs) {
        long ms = Math.max(0, presentMs - sent.timeMs());
        long step = Math.max(1, Long.highestOneBit(ms) >> (LATENCY_BITS - 1));
        recent.add(Math.ceilDiv(ms, step) * step, sent.weight());
        sinceReport.recordValueWithCount(ms, sent.weight());
        closings.add(sent.timeMs(), sent.weight(), ms);
    }

    /// Ends a period. The recent ones together have lasted so many seconds.
    Usage.SinkUsage report(double seconds) {
        recent.endPeriod();
        Map<Long, Float> rates = new TreeMap<>();
        recent.all().forEach((ms, sum) -> rates.put(ms, (float) (sum.amount() / seconds)));
        long p99Ms = 0;
        if (sinceReport.getTotalCount() >= LEAST_RECORDS) {
            p99Ms = sinceReport.getValueAtPercentile(99);
            sinceReport.reset();
        }
        return new Usage.SinkUsage(rates, p99Ms, closings.take());
    }
}
