package dev.tidewater.core.bin;

/// What came of an event's attempt to pass its bin's due timers.
public enum Passing {
    APPLIED,
    /// It may try again once a cold cell has been read. Working off the timers would bring that no nearer.
    WAITS_FOR_CELL,
    WAITS_FOR_TIMERS
}
