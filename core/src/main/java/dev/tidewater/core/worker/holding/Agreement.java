package dev.tidewater.core.worker.holding;

/// How a copy of a bin has compared with its owner's marks since it was loaded.
public enum Agreement {
    NOT_KNOWN,
    /// It has computed what each mark says that it could be compared with.
    AGREES,
    /// It has computed something else, and is compared no more.
    DRIFTED
}
