package dev.tidewater.core.coordinator.runtime;

import dev.tidewater.core.ledger.LedgerCursor;
import dev.tidewater.core.plan.PaceLimits;
import java.time.Duration;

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
        long latencyTargetMs) {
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
                usualTargetMs(silenceMs));
    }

    public static long usualTargetMs(long silenceMs) {
        return Math.ceilDiv(silenceMs, 30);
    }

    public CoordinatorSettings withExpectedWorkers(int workers) {
        return new CoordinatorSettings(
                workers,
                placementWaitMs,
                standbys,
                silenceMs,
                leaderTimeoutMs,
                summaryInterval,
                inputRetentionMs,
                pointReachMs,
                pace,
                stuckInputs,
                latencyTargetMs);
    }

    public CoordinatorSettings withPace(PaceLimits limits) {
        return new CoordinatorSettings(
                expectedWorkers,
                placementWaitMs,
                standbys,
                silenceMs,
                leaderTimeoutMs,
                summaryInterval,
                inputRetentionMs,
                pointReachMs,
                limits,
                stuckInputs,
                latencyTargetMs);
    }

    public CoordinatorSettings withStandbys(int followers) {
        return new CoordinatorSettings(
                expectedWorkers,
                placementWaitMs,
                followers,
                silenceMs,
                leaderTimeoutMs,
                summaryInterval,
                inputRetentionMs,
                pointReachMs,
                pace,
                stuckInputs,
                latencyTargetMs);
    }

    public CoordinatorSettings withSummaryInterval(int records) {
        return new CoordinatorSettings(
                expectedWorkers,
                placementWaitMs,
                standbys,
                silenceMs,
                leaderTimeoutMs,
                records,
                inputRetentionMs,
                pointReachMs,
                pace,
                stuckInputs,
                latencyTargetMs);
    }

    public CoordinatorSettings withInputRetention(long retentionMs) {
        return new CoordinatorSettings(
                expectedWorkers,
                placementWaitMs,
                standbys,
                silenceMs,
                leaderTimeoutMs,
                summaryInterval,
                retentionMs,
                pointReachMs,
                pace,
                stuckInputs,
                latencyTargetMs);
    }

    public CoordinatorSettings withPointReach(long reachMs) {
        return new CoordinatorSettings(
                expectedWorkers,
                placementWaitMs,
                standbys,
                silenceMs,
                leaderTimeoutMs,
                summaryInterval,
                inputRetentionMs,
                reachMs,
                pace,
                stuckInputs,
                latencyTargetMs);
    }

    public long reachMs() {
        return Math.min(pointReachMs, inputRetentionMs);
    }
}
