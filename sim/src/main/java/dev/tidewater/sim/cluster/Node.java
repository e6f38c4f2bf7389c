package dev.tidewater.sim.cluster;

import dev.tidewater.sim.world.Machine;

/// A machine with the one process that runs on it.
public sealed interface Node permits WorkerNode, CoordinatorNode {
    Machine machine();

    boolean isRunning();

    /// Does nothing if the process is running.
    void start();

    void kill();
}
