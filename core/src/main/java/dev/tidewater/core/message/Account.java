package dev.tidewater.core.message;

import dev.tidewater.core.log.Cost;
import dev.tidewater.core.state.StoreUse;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// Where one second of a thread went, and what its output waited for. Times are in microseconds.
///
/// @param spentUs on each activity; they add up to the second
/// @param longestUs the longest unbroken stretch of each, which an event may have had to sit out
/// @param heldUs for how long the events of some lane stood still for each cause
/// @param applyP99Us from an event's log time until it has been applied: the broker, the fetch and the queue
/// @param sendP99Us from then until its output is acknowledged
/// @param store what its whole process has asked of the store since it started; null from older releases
/// @param costs counts of its requests to the log and its wake-ups; null from older releases
/// @param bufferBytes at the end of the second; null from older releases
public record Account(
        Map<Activity, Long> spentUs,
        Map<Activity, Long> longestUs,
        Map<Hold, Long> heldUs,
        long applyP99Us,
        long sendP99Us,
        @Nullable Map<StoreUse, StoreUse.Totals> store,
        @Nullable Map<Cost, Long> costs,
        @Nullable Map<Buffer, Long> bufferBytes) {
    /// What a thread keeps on the heap, each within a budget.
    public enum Buffer {
        /// Timers, open windows, and records that wait for a frontier.
        AGENDAS,
        /// The output of the bins that it follows.
        HELD_OUTPUT,
        UNACKNOWLEDGED_OUTPUT,
        FETCHED_INPUT,
        COLD_READS
    }

    /// What a thread does.
    public enum Activity {
        /// Applying the events of sources.
        EVENTS,
        /// Sorting and firing their timers, apart from those that an event has to run first.
        TIMERS,
        /// Taking in and applying the records of exchanges.
        LATER_STAGES,
        /// Bringing a follower level.
        REPLAYS,
        /// The state backend's own work, such as evicting cells and taking in cold reads.
        STATE,
        /// Capturing bins.
        CHECKPOINTS,
        /// Ledgers, loading bins, scans, handoffs and reports.
        UPKEEP,
        /// Sending and receiving while it has more to do.
        LOG,
        /// Waiting for I/O, and taking in what ends the wait.
        IDLE
    }

    /// Why events that have arrived are not being applied.
    public enum Hold {
        /// The next event needs a cell that is not in memory, or timers that it may not pass.
        CELL_OR_TIMERS,
        /// Too much output is unacknowledged.
        OUTPUT_BACKLOG,
        /// Changed cells fill the memory.
        MEMORY
    }
}
