package dev.tidewater.core.coordinator;

/// Says when a periodic duty is due, starting at once.
final class Every {
    private final long periodMs;
    private long nextMs;

    Every(long periodMs) {
        this.periodMs = periodMs;
    }

    boolean isDue(long nowMs) {
        if (nowMs < nextMs) {
            return false;
        }
        nextMs = nowMs - nextMs < periodMs ? nextMs + periodMs : nowMs + periodMs;
        return true;
    }
}
