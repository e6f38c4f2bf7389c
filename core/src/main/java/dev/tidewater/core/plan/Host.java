package dev.tidewater.core.plan;

/// A writer, as the planner sees it. A worker with more threads is simply more hosts.
///
/// @param speed how much it gets done in a second, where the usual writer does 1
/// @param accepts whether it may be given bins; if not, it counts for nothing in the balance
/// @param diskBytes the size of its worker's disk, which all of that worker's hosts share
/// @param overloaded whether it lags, and so is given only bins that have to go somewhere
public record Host(Slot slot, double speed, boolean accepts, long diskBytes, boolean overloaded) {
    /// The share of its time that a thread works when it has more than it can do. The rest goes to the log.
    public static final double SATURATED = 0.9;

    public static final long UNKNOWN_DISK = Long.MAX_VALUE;

    /// One that keeps up.
    public Host(Slot slot, double speed, boolean accepts, long diskBytes) {
        this(slot, speed, accepts, diskBytes, false);
    }
}
