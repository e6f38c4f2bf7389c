package dev.tidewater.core.coordinator.moves;

import dev.tidewater.core.message.WorkerMessage;
import org.jspecify.annotations.Nullable;

/// Tells from a destination's heartbeats whether its followers are gaining on their lane.
final class CatchUp {
    /// Long enough for a few heartbeats.
    private static final long SAMPLE_MS = 600;
    /// A follower that has come no nearer for this long will not catch up.
    private static final long STALL_MS = 10_000;

    private record Sample(long timeMs, long behindMs) {}

    private @Nullable Sample last;
    private @Nullable Sample nearest;
    private boolean isGaining;

    /// @param behindMs null while some of the lane's bins are being copied
    void observe(@Nullable Long behindMs, long nowMs) {
        if (behindMs == null) {
            restart();
        } else if (last == null || nowMs - last.timeMs() >= SAMPLE_MS) {
            isGaining = last != null && behindMs < last.behindMs();
            last = new Sample(nowMs, behindMs);
            if (nearest == null || behindMs < Math.max(nearest.behindMs(), WorkerMessage.Load.LAGGING_MS)) {
                nearest = last;
            }
        }
    }

    void restart() {
        last = null;
        nearest = null;
        isGaining = false;
    }

    boolean isGaining() {
        return isGaining;
    }

    boolean hasStalled(long nowMs) {
        return !isGaining && nearest != null && nowMs - nearest.timeMs() > STALL_MS;
    }
}
