package dev.tidewater.sim.workload;

import dev.tidewater.core.model.Layout;
import dev.tidewater.sim.cluster.World;

/// A job and its input.
public interface Workload {
    Layout layout();

    /// Schedules input over the coming span of time.
    void feed(World world, long durationNs);
}
