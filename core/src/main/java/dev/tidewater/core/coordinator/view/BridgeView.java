package dev.tidewater.core.coordinator.view;

import dev.tidewater.core.progress.LateRecords;
import dev.tidewater.core.progress.Progress;
import java.util.List;

/// How far one of the job's bridges has come.
///
/// @param topic the one that is bridged
/// @param timeMs the logical time that all of its lanes have recorded, or 0
/// @param lateRecords how many could not count at their own timestamps
/// @param worstLatenessMs the longest that one of them was read after its timestamp
public record BridgeView(String topic, long timeMs, long lateRecords, long worstLatenessMs) {
    public static BridgeView of(String topic, List<Progress> lanes) {
        LateRecords late = lanes.stream().map(Progress::lateRecords).reduce(LateRecords.NONE, LateRecords::plus);
        return new BridgeView(
                topic, lanes.stream().mapToLong(Progress::timeMs).min().orElse(0), late.count(), late.worstMs());
    }
}
