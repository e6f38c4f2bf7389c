package dev.tidewater.core.base;

/// Time, as the protocol sees it. It decides when to act, and never what a result is.
public interface Clock {
    /// Never goes back. Only differences mean anything.
    long nowNs();

    /// [#nowNs] as it was up to some tens of milliseconds ago. It is cheap enough to read after every event.
    default long recentNs() {
        return nowNs();
    }

    /// The processor time that the calling thread has used. It costs a system call.
    default long threadNs() {
        return nowNs();
    }

    /// Since the epoch. It may step either way.
    long wallMs();

    default long nowMs() {
        return Math.floorDiv(nowNs(), 1_000_000);
    }
}
