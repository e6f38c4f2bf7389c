package dev.tidewater.core.coordinator.moves;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import dev.tidewater.core.model.Clock;
import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.Stage;
import dev.tidewater.core.plan.Step;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/// Spaces out the steps that have nothing left to copy, across the whole cluster.
///
/// A bin's events wait for some trips through the log at its handoff. They stay well under 1% of a second's events, and
/// so out of its p99, only if few bins are handed over in it.
final class HandoffPace {
    private static final double STAGE_SHARE_PER_SECOND = 0.03;
    /// For a stage of so few bins that one step is a large share.
    private static final long LONGEST_GAP_MS = 500;

    private final Layout layout;
    private final Clock clock;
    private final Map<Integer, Long> opensMs = new HashMap<>();
    private boolean isFlowing;

    HandoffPace(Layout layout, Clock clock) {
        this.layout = layout;
        this.clock = clock;
    }

    /// With no events, there is nothing to delay.
    void setFlowing(boolean isFlowing) {
        this.isFlowing = isFlowing;
    }

    boolean admits(Step step) {
        return opensMs.getOrDefault(step.lane().stage(), Long.MIN_VALUE) <= clock.nowMs();
    }

    void pass(Step step) {
        opensMs.put(step.lane().stage(), clock.nowMs() + gapMs(step));
    }

    /// How long those of the steps take that go to standbys.
    long expectedMs(List<Step> steps) {
        return steps.stream()
                .filter(Step::toStandby)
                .collect(groupingBy(step -> step.lane().stage(), summingLong(this::gapMs)))
                .values()
                .stream()
                .reduce(0L, Math::max);
    }

    private long gapMs(Step step) {
        Stage stage = layout.stage(step.lane().stage());
        double share = step.bins().size() / (double) (stage.lanes() * stage.binsPerLane());
        return isFlowing ? Math.min(LONGEST_GAP_MS, Math.round(1_000 * share / STAGE_SHARE_PER_SECOND)) : 0;
    }
}
