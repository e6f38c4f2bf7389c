package dev.tidewater.core.coordinator.resizing;

import dev.tidewater.core.logbook.Logbook;
import dev.tidewater.core.model.JobSpec;
import dev.tidewater.core.model.Predecessor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// What a layout gives its successor beside the state.
///
/// @param predecessor null before the sixth rules
/// @param entries the first entries of the successor's logbook
public record Bequest(@Nullable Predecessor predecessor, List<Logbook.Entry> entries) {
    public JobSpec addTo(JobSpec successor) {
        return predecessor == null ? successor : predecessor.addTo(successor);
    }
}
