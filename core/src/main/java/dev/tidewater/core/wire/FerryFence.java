package dev.tidewater.core.wire;

import dev.tidewater.core.model.Formats;
import dev.tidewater.core.model.JobSpec;
import org.jspecify.annotations.Nullable;

/// Shuts out the ferries that have slept through a job's rise to the fifth format. They have another size limit, date
/// records in another way and know no declaration, so their records cannot be mixed with a later ferry's.
///
/// A later ferry begins with a [Control.FencingFrontier] in each of its lanes. An instance follows one lane's records.
public final class FerryFence {
    private boolean stands;

    /// Whether a job's ferries fence, once their ledger has a format.
    public static boolean isDue(JobSpec spec, int format) {
        return spec.format() < Formats.FIFTH && format >= Formats.FIFTH;
    }

    /// Whether a record of a bridge's home lane has no effect behind the fence.
    public static boolean stops(@Nullable Control control, @Nullable Origin origin) {
        return control instanceof Control.Frontier || (origin != null && origin.timing() == null);
    }

    /// Takes the lane's next record, and returns whether it has any effect.
    public boolean admits(@Nullable Control control, @Nullable Origin origin) {
        stands |= control instanceof Control.FencingFrontier;
        return !stands || !stops(control, origin);
    }
}
