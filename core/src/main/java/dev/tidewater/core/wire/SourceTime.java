package dev.tidewater.core.wire;

import dev.tidewater.core.model.Layout;
import dev.tidewater.core.model.SourceOrder;
import org.jspecify.annotations.Nullable;

/// The time of a record in a lane that a bridge keeps the time of. Only what the bridge has signed moves it on.
public final class SourceTime {
    /// How far a producer's clock may be ahead of the log's.
    public static final long SKEW_MS = 1_000;

    /// A bridge's time rests for 5 s after an outage, and a ferry that is moved meanwhile begins that wait again.
    private static final long LONGEST_REST_MS = 12_000;

    /// How far the time of a job's lanes may be ahead of the log's clock.
    public static long mostAheadMs(Layout layout) {
        return layout.stages().stream().anyMatch(layout::hasSourceTime) ? SKEW_MS : 0;
    }

    private SourceTime() {}

    /// The broker's stamp bounds it, so that a worker with a wrong clock cannot take the lane into the future.
    /// A slow broker's would hold the lane back, so a ferry that knows of one vouches for its frontiers.
    public static long of(@Nullable Control control, @Nullable Origin origin, long stampMs) {
        long signedMs = signedMs(control, origin);
        return control instanceof Control.VouchedFrontier ? signedMs : Math.min(signedMs, stampMs + SKEW_MS);
    }

    /// The time that the bridge meant the record to take its lane to.
    public static long signedMs(@Nullable Control control, @Nullable Origin origin) {
        if (control != null) {
            return switch (control) {
                case Control.Frontier(long timeMs) -> timeMs;
                case Control.FencingFrontier(long timeMs) -> timeMs;
                case Control.VouchedFrontier(long timeMs) -> timeMs;
                default -> 0;
            };
        }
        if (origin == null) {
            return 0;
        }
        return origin.hasOwnTime() ? SourceOrder.FIRST_MS : origin.timeMs();
    }

    /// For how long a job's time may stand still although nothing has failed.
    public static long longestRestMs(Layout layout) {
        return layout.stages().stream().anyMatch(layout::hasSourceTime) ? LONGEST_REST_MS : 0;
    }
}
