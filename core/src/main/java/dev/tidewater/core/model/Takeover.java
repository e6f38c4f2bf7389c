package dev.tidewater.core.model;

import static java.util.Objects.requireNonNull;

import dev.tidewater.core.log.Partition;
import dev.tidewater.core.progress.Progress;
import java.util.List;
import java.util.Map;

/// Where a resized job's work begins, and that of its former layout ends. Numbers as keys are stages, and lists go by
/// lane.
///
/// @param timesMs the former layout has sent all output from before these, and no other
/// @param ends where the former lanes of the sources ended once that was so
/// @param bridged how far the ferries had copied to before those ends
/// @param sinkEnds by topic and partition, where the former layout's output ends
public record Takeover(
        Map<Integer, Long> timesMs,
        Map<Integer, List<Long>> ends,
        Map<Integer, List<Progress>> bridged,
        Map<String, List<Long>> sinkEnds) {
    public long timeMs(int stage) {
        return requireNonNull(timesMs.get(stage));
    }

    /// That of the former lane which had a lane's keys.
    public long endFor(LaneId lane) {
        List<Long> former = requireNonNull(ends.get(lane.stage()));
        return former.get(lane.index() % former.size());
    }

    /// It is 0 in a sink that has been added since.
    public long endOf(Partition sink) {
        List<Long> partitions = sinkEnds.get(sink.topic());
        return partitions == null ? 0 : partitions.get(sink.index());
    }

    public Progress progressOf(LaneId lane) {
        List<Progress> ferries = bridged.get(lane.stage());
        return ferries == null ? Progress.NONE : ferries.get(lane.index());
    }
}
