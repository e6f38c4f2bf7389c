package dev.tidewater.core.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/// What one sweep of a lane's folder in the store found.
///
/// @param found how many of them the sweep before did not know of
/// @param repaired how many files were damaged at the sweep before, and are sound now
/// @param unchecked why the check could not be finished, or null
/// @param uncollected why old files could not be deleted, or null
public record StoreFindings(
        List<DamagedFile> damaged,
        int found,
        int repaired,
        @Nullable String unchecked,
        @Nullable String uncollected) {
    /// Whether the lane's input may be trimmed up to the checkpoints that were checked.
    public boolean isWhole() {
        return damaged.isEmpty() && unchecked == null;
    }
}
