package dev.tidewater.sim.state;

import static dev.tidewater.sim.world.Scheduler.SECOND;

import dev.tidewater.core.state.StateBackend;
import dev.tidewater.sim.world.Actor;

/// A worker's disk, which outlives its process, and the state that the process keeps on it.
public interface Drive {
    /// A read that begins on a slow disk can take this long, even if the disk recovers meanwhile.
    long SLOWEST_READ_NS = 5 * SECOND;

    StateBackend open(long writer, Actor thread);

    void close(StateBackend backend);

    /// The process has died, with whatever it had open.
    void abandon();

    void wipe();

    /// Goes back to what it held when this was last called, as after restoring an old image.
    void swapForOld();

    void setFull(boolean full);

    /// Only the model has cold reads of local files, so only it can be slow.
    default void setSlow(boolean slow) {}

    /// Spoils files under the running process.
    void corrupt();
}
