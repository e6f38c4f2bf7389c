package dev.tidewater.core.model;

/// Where a worker runs, so that a bin's standby can be kept away from what would take its owner down.
///
/// @param rack empty if it is not known
public record Site(String rack, String machine) {
    /// What two workers do not share, from least to most.
    public enum Distance {
        PROCESS,
        MACHINE,
        RACK
    }

    public static final Site UNKNOWN = new Site("", "");

    public Distance distanceTo(Site other) {
        if (!rack.isEmpty() && !other.rack.isEmpty() && !rack.equals(other.rack)) {
            return Distance.RACK;
        }
        return machine.equals(other.machine) ? Distance.PROCESS : Distance.MACHINE;
    }
}
