package dev.tidewater.core.coordinator.runtime;

/// Where a coordinator has long computations done. The driver supplies it, since the protocol has no threads.
@FunctionalInterface
public interface Background {
    /// Runs the task later, on any thread.
    void run(Runnable task);
}
