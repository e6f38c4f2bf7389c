package dev.tidewater.core.plan;

/// A writer, as the planner sees it. A worker with more threads is simply more hosts.
///
/// @param speed how much it gets done in a second, where the usual writer does 1
/// @param accepts whether it may be given bins; if not, it counts for nothing in the balance
/// @param diskBytes the size of its worker's disk, which all of that worker's hosts share
public record Host(Slot slot, double speed, boolean accepts, long diskBytes) {
    public static final long UNKNOWN_DISK = Long.MAX_VALUE;
}
