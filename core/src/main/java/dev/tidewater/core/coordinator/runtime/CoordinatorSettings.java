package dev.tidewater.core.coordinator.runtime;

import dev.tidewater.core.ledger.LedgerCursor;
import dev.tidewater.core.plan.PaceLimits;
import java.time.Duration;
import java.util.function.Consumer;

/// A coordinator's timing and limits.
///
/// @param expectedWorkers how many workers a job that is not running waits for before it places bins; it also waits
///     for as many as owned bins when it stopped
/// @param placementWaitMs the longest that it waits for the next of them
/// @param standbys how many followers each bin has on other workers
/// @param silenceMs for how long a writer may be unheard before it is evicted
/// @param leaderTimeoutMs for how long the leader's pulse may be missing before another coordinator claims a term
/// @param summaryInterval how many records of a ledger the leader lets pass between summaries
/// @param inputRetentionMs the time within which restore points are kept
/// @param pointReachMs how far back they have to reach, if that is less
/// @param latencyTargetMs the latency that the job's output is to stay within
/// @param dayMs after which the load is expected to repeat itself. Only simulations shorten it.
public record CoordinatorSettings(
        int expectedWorkers,
        long placementWaitMs,
        int standbys,
        long silenceMs,
        long leaderTimeoutMs,
        int summaryInterval,
        long inputRetentionMs,
        long pointReachMs,
        PaceLimits pace,
        StuckPolicy stuckInputs,
        long latencyTargetMs,
        long dayMs) {
    public static final CoordinatorSettings DEFAULT = new CoordinatorSettings(
            1,
            15_000,
            1,
            1_500,
            2_000,
            LedgerCursor.SUMMARY_INTERVAL,
            Duration.ofDays(1).toMillis(),
            Long.MAX_VALUE,
            PaceLimits.DEFAULT,
            StuckPolicy.PARK);

    public CoordinatorSettings {
        if (expectedWorkers < 0 || standbys < 0) {
            throw new IllegalArgumentException("the numbers of expected workers and of standbys cannot be negative");
        }
    }

    /// With a latency target in proportion to the silence, so that raising that allows for slower machines in all.
    public CoordinatorSettings(
            int expectedWorkers,
            long placementWaitMs,
            int standbys,
            long silenceMs,
            long leaderTimeoutMs,
            int summaryInterval,
            long inputRetentionMs,
            long pointReachMs,
            PaceLimits pace,
            StuckPolicy stuckInputs) {
        this(
                expectedWorkers,
                placementWaitMs,
                standbys,
                silenceMs,
                leaderTimeoutMs,
                summaryInterval,
                inputRetentionMs,
                pointReachMs,
                pace,
                stuckInputs,
                usualTargetMs(silenceMs),
                Duration.ofDays(1).toMillis());
    }

    public static long usualTargetMs(long silenceMs) {
        return Math.ceilDiv(silenceMs, 30);
    }

    public CoordinatorSettings withExpectedWorkers(int workers) {
        return changed(copy -> copy.expectedWorkers = workers);
    }

    public CoordinatorSettings withPace(PaceLimits limits) {
        return changed(copy -> copy.pace = limits);
    }

    public CoordinatorSettings withStandbys(int followers) {
        return changed(copy -> copy.standbys = followers);
    }

    public CoordinatorSettings withSummaryInterval(int records) {
        return changed(copy -> copy.summaryInterval = records);
    }

    public CoordinatorSettings withInputRetention(long retentionMs) {
        return changed(copy -> copy.inputRetentionMs = retentionMs);
    }

    public CoordinatorSettings withPointReach(long reachMs) {
        return changed(copy -> copy.pointReachMs = reachMs);
    }

    public CoordinatorSettings withDay(long lengthMs) {
        return changed(copy -> copy.dayMs = lengthMs);
    }

    public long reachMs() {
        return Math.min(pointReachMs, inputRetentionMs);
    }

    private CoordinatorSettings changed(Consumer<Copy> change) {
        Copy copy = new Copy();
        change.accept(copy);
        return new CoordinatorSettings(
                copy.expectedWorkers,
                copy.placementWaitMs,
                copy.standbys,
                copy.silenceMs,
                copy.leaderTimeoutMs,
                copy.summaryInterval,
                copy.inputRetentionMs,
                copy.pointReachMs,
                copy.pace,
                copy.stuckInputs,
                copy.latencyTargetMs,
                copy.dayMs);
    }

    private final class Copy {
        int expectedWorkers = expectedWorkers();
        long placementWaitMs = placementWaitMs();
        int standbys = standbys();
        long silenceMs = silenceMs();
        long leaderTimeoutMs = leaderTimeoutMs();
        int summaryInterval = summaryInterval();
        long inputRetentionMs = inputRetentionMs();
        long pointReachMs = pointReachMs();
        PaceLimits pace = pace();
        StuckPolicy stuckInputs = stuckInputs();
        long latencyTargetMs = latencyTargetMs();
        long dayMs = dayMs();
    }
}
