package dev.tidewater.core.message;

import dev.tidewater.core.base.BinSet;
import dev.tidewater.core.model.LaneId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// What a writer has counted and sampled. The pace of moves goes by its sinks, and no other decision rests on it.
public record Usage(List<LaneCounts> counts, List<StageUsage> stages, Map<String, SinkUsage> sinks) {
    public static final Usage NONE = new Usage(List.of(), List.of(), Map.of());
    /// How many keys are listed.
    public static final int TOP = 10;

    /// Estimates for the writer's own bins of a stage, over its last ten reports.
    ///
    /// @param busy the share of the thread's time that went to each operator
    /// @param waits the share of the time for which its lanes had inputs waiting, by cause
    /// @param trailMs how far its lanes' time was behind the present, on average
    public record StageUsage(
            int stage,
            double eventsPerSecond,
            Map<String, Double> busy,
            List<KeyUsage> keys,
            Map<StageWait, Double> waits,
            double trailMs) {}

    /// A key that was sampled often enough to tell.
    ///
    /// @param hex its first bytes
    public record KeyUsage(int hash, String hex, double eventsPerSecond, double busy) {}

    /// A sink's records over the same time.
    ///
    /// @param perSecondByMs by how long it took from their logical time until they were acknowledged
    /// @param lastP99Ms of that time, for the records since it was last given; 0 if those are too few
    /// @param closing null unless its records come in long and regular bursts
    public record SinkUsage(
            Map<Long, Float> perSecondByMs,
            long lastP99Ms,
            @Nullable Closing closing) {}

    /// What some bins have counted in their whole lives, under any owner.
    ///
    /// @param rollback the number of the lane's last one, or 0
    public record LaneCounts(
            LaneId lane, int rollback, BinSet bins, Map<String, Long> rejects, Map<String, Long> counters) {}
}
