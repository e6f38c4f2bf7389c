package dev.tidewater.tools.verify;

import java.time.Duration;

/// Bounds a wait for something that may never come. Progress starts it again.
final class Patience {
    /// How long one poll waits.
    static final Duration POLL = Duration.ofMillis(100);

    private final Duration limit;
    private long progress = -1;
    private long sinceNs;

    Patience(Duration limit) {
        this.limit = limit;
    }

    /// Whether `now`, a count that only rises, has stood still for too long.
    boolean isOver(long now) {
        if (now != progress) {
            progress = now;
            sinceNs = System.nanoTime();
        }
        return System.nanoTime() - sinceNs > limit.toNanos();
    }

    /// For records that the log is known to hold: not getting them is no verdict on the job.
    void demand(long now, Object partition) {
        if (isOver(now)) {
            throw new IllegalStateException(
                    "Kafka sent nothing of " + partition + " for " + limit.toSeconds() + " s; check the brokers");
        }
    }
}
