package dev.tidewater.core.coordinator.load;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.Stage;
import java.util.Arrays;

/// The work and size of each of a lane's bins, averaged over their owners' reports.
final class LaneFigures {
    /// A source's events come steadily, so a change in them is news.
    private static final long SOURCE_HORIZON_MS = 8_000;
    /// An exchange may get nothing for most of a window, and then a record for every key.
    private static final long EXCHANGE_HORIZON_MS = 120_000;

    /// About what a report covers, which for the first is not known.
    private static final long FIRST_SAMPLE_MS = 3_000;

    private static final long NOBODY = Long.MIN_VALUE;

    final float[] work;
    /// As last reported for a source, and otherwise the same as [#work].
    final float[] recentWork;

    final long[] bytes;
    /// As last reported.
    final float[] eventsPerSecond;
    /// How far the lane's time was ahead of the clock when it was last reported.
    long aheadMs;

    private final boolean isExchange;
    private final long[] reporters;
    private final long[] reportedMs;
    private final long[] coveredMs;

    LaneFigures(Stage stage) {
        isExchange = stage.kind() == Stage.Kind.EXCHANGE;
        work = new float[stage.binsPerLane()];
        eventsPerSecond = new float[work.length];
        recentWork = new float[work.length];
        bytes = new long[work.length];
        reporters = new long[work.length];
        reportedMs = new long[work.length];
        coveredMs = new long[work.length];
        Arrays.fill(reporters, NOBODY);
    }

    /// What a sample counts for in an average, which is a plain mean until it covers its horizon.
    ///
    /// @param coveredMs by all samples, with this one
    static double weight(long sampleMs, long coveredMs, long horizonMs) {
        return sampleMs >= Math.min(coveredMs, horizonMs) ? 1 : sampleMs / (double) Math.min(coveredMs, horizonMs);
    }

    /// A new owner's first figure is left out, since it counts some of a replay, and covers only part of its time.
    ///
    /// @param isOverloaded the writer is, so that what its sources brought before no longer matters
    void onReport(int bin, long writer, double events, long stateBytes, boolean isOverloaded, long nowMs) {
        if (reporters[bin] == writer) {
            long sampleMs = nowMs - reportedMs[bin];
            coveredMs[bin] += sampleMs;
            long horizonMs = isExchange ? EXCHANGE_HORIZON_MS : isOverloaded ? 0 : SOURCE_HORIZON_MS;
            work[bin] += (float) ((events - work[bin]) * weight(sampleMs, coveredMs[bin], horizonMs));
            recentWork[bin] = isExchange ? work[bin] : (float) events;
        } else if (reporters[bin] == NOBODY) {
            work[bin] = (float) events;
            recentWork[bin] = work[bin];
            coveredMs[bin] = FIRST_SAMPLE_MS;
        }
        reporters[bin] = writer;
        reportedMs[bin] = nowMs;
        bytes[bin] = stateBytes;
    }

    long reporterOf(int bin) {
        return reporters[bin];
    }

    boolean isReported(int bin) {
        return reporters[bin] != NOBODY;
    }

    /// The share of its horizon that the bin's reports cover.
    double coverage(int bin) {
        return Math.min(1, coveredMs[bin] / (double) (isExchange ? EXCHANGE_HORIZON_MS : SOURCE_HORIZON_MS));
    }

    long bytes(BinSet which) {
        return which.stream().mapToLong(bin -> bytes[bin]).sum();
    }
}
