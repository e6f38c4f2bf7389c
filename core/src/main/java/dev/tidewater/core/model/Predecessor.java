package dev.tidewater.core.model;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;

/// The layout that a resize replaces, and what its accepted losses still mean in the logs that both use. It needs
/// format 6.
///
/// @param acceptances how many there have been
/// @param rollback the number of the last rollback, or 0
/// @param pasts by stage and lane. It is empty if there has been no loss.
public record Predecessor(int incarnation, int acceptances, int rollback, Map<Integer, List<Past>> pasts) {
    /// What holds of a lane's losses beyond the resize's savepoint.
    ///
    /// @param remadeBy the last rollback that had the lane's copies and frontiers made again, or 0.
    ///     A writer that slept through it may still append some.
    /// @param reused the losses by which the origins of copies are raised
    public record Past(int remadeBy, List<Rewind> reused) {}

    /// A successor's spec, with this in it.
    public JobSpec addTo(JobSpec spec) {
        Restoration start = requireNonNull(spec.restoration());
        Restoration.Inheritance old = start.inheritance();
        return spec.restoredBy(start.with(
                start.state(),
                old.with(old.firstSizes(), requireNonNull(old.resizing()).after(this))));
    }
}
