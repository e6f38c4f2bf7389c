package dev.tidewater.core.coordinator.view;

import dev.tidewater.core.base.BinSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// What the controller makes of the cluster.
///
/// @param workersWanted for the load of the last ten minutes and of the next hour, or null until the leader has seen
///     half a minute of it
/// @param hot for each hot worker, the share of a thread that the bins of its fullest one ask for
/// @param pins those that hold now
public record ControlView(@Nullable Integer workersWanted, Map<String, Double> hot, List<PinView> pins) {
    public static final ControlView UNKNOWN = new ControlView(null, Map.of(), List.of());

    /// The bins that are pinned to a worker, by their numbers in the stage.
    public record PinView(String worker, int stage, BinSet bins) {}
}
