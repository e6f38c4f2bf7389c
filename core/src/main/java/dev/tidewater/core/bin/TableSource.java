package dev.tidewater.core.bin;

import dev.tidewater.internal.table.TableVersion;
import org.jspecify.annotations.Nullable;

/// Where a lane's inputs find the job's shared tables.
public interface TableSource {
    /// The tables as they are at a time, or null until those are at hand.
    @Nullable
    TableVersion at(long timeMs);
}
