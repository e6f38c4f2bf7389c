package dev.tidewater.core.coordinator.runtime;

/// Says when a periodic duty is due, starting at once.
public final class Every {
    private final long periodMs;
    private long nextMs;

    public Every(long periodMs) {
        this.periodMs = periodMs;
    }

    public boolean isDue(long nowMs) {
        if (nowMs < nextMs) {
            return false;
        }
        nextMs = nowMs - nextMs < periodMs ? nextMs + periodMs : nowMs + periodMs;
        return true;
    }
}
