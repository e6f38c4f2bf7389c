package dev.tidewater.core.bin;

import dev.tidewater.internal.guard.Guard;

/// Holds one input's changes of state to their limit. They are only ever appended, and those that later ones have
/// replaced do not count. So whenever they have grown by an eighth, their keeper drops those, and the rest are judged.
final class ChangeRoom {
    private static final long LEAST_GROWTH_BYTES = 1 << 20;

    private final Guard guard;
    private long fullAtBytes = LEAST_GROWTH_BYTES;

    ChangeRoom(Guard guard) {
        this.guard = guard;
    }

    void begin() {
        fullAtBytes = LEAST_GROWTH_BYTES;
    }

    boolean isFull(int count, int bytes) {
        return Guard.bytesOfEffects(count, bytes) > fullAtBytes;
    }

    /// Stops the call if the changes that stand are too large.
    void judge(int count, int bytes) {
        guard.checkEffects("changes of state", count, bytes);
        long standing = Guard.bytesOfEffects(count, bytes);
        fullAtBytes = standing + Math.max(LEAST_GROWTH_BYTES, standing / 8);
    }
}
