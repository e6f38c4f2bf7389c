package dev.tidewater.api.graph;

/// A built-in operator whose timers each touch one cell, and which can tell from that cell that its timer is due. The
/// cell is sealed from then on. So an event need not look for its key's due timers unless it meets a sealed cell.
public interface Sealing {
    /// A context that may run an event before its key's due timers.
    interface Passing {
        /// Has the event stopped and run again after those timers, unless they have run.
        void onSealedCell();
    }
}
