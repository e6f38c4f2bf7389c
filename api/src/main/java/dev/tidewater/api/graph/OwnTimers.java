package dev.tidewater.api.graph;

/// A built-in operator with timers that call none of the job's functions, except through what they emit.
///
/// The engine may rehearse such a timer before its key's earlier ones, to fetch its cells. What it emits is dropped
/// then, so the job's code meets nothing that is out of order.
public interface OwnTimers {
    /// Whether the timer with this tag is one of those.
    default boolean isOwnTimer(long tag) {
        return true;
    }
}
