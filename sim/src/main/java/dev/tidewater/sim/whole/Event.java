package dev.tidewater.sim.whole;

import java.util.List;

/// What happens to the job in a [WholeRun].
public enum Event {
    MOVES,
    UPGRADE,
    /// An input breaks the job's code, or hangs until it is skipped.
    SKIP,
    /// One clock is wrong until the next event has ended.
    WRONG_CLOCK,
    /// The bridged topic gains a partition.
    GROWTH,
    RESIZE,
    RESTORE,
    /// Logs go back, perhaps to before earlier events, but not to before the job's first restore point.
    LOSS,
    LOSS_IN_RESIZE,
    /// The loss comes during a final savepoint. The operator takes another, and restores that.
    LOSS_IN_RESTORE,
    /// Logs go back to where they ended when the job was created or restored.
    LOSS_SINCE_START,

    // No seed draws the others. Each is the trigger of one bug, for its test.

    /// The job's own partitions are stamped four seconds ahead, which is too little to be outvoted.
    SLIGHTLY_FAST_CLOCK,
    /// A restore, while a bridge's copies are stamped an hour early.
    RESTORE_WITH_SLOW_CLOCK,
    /// As [#LOSS_IN_RESTORE], but the savepoint is whole already, and the bridged topic goes back.
    LOSS_OF_PARCELS_AFTER_STOP,
    /// The same for the bridge's copies.
    LOSS_OF_COPIES_AFTER_STOP,
    /// The workers stop and start one at a time, as `restart` has them. Half of the seeds with erasures draw it.
    RESTART;

    static final List<Event> DRAWN = List.of(
            MOVES,
            UPGRADE,
            UPGRADE,
            SKIP,
            WRONG_CLOCK,
            RESIZE,
            RESIZE,
            RESTORE,
            LOSS,
            LOSS,
            LOSS_IN_RESIZE,
            LOSS_IN_RESTORE,
            LOSS_SINCE_START,
            GROWTH);
}
