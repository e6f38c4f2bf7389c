package dev.tidewater.core.wire;

import org.jspecify.annotations.Nullable;

/// The time of a record in a lane that a bridge keeps the time of. Only what the bridge has signed moves it on.
public final class SourceTime {
    private SourceTime() {}

    public static long of(@Nullable Control control, @Nullable Origin origin) {
        if (control != null) {
            return control instanceof Control.Frontier(long timeMs) ? timeMs : 0;
        }
        return origin == null ? 0 : origin.timeMs();
    }
}
