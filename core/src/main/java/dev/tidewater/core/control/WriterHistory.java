package dev.tidewater.core.control;

import dev.tidewater.core.plan.Slot;
import org.jspecify.annotations.Nullable;

/// What the [Controller] remembers of one thread of a worker.
final class WriterHistory {
    static final long NEVER = Long.MIN_VALUE / 2;
    /// Its reports show the bins that it has been given within this time.
    private static final long SHOWING_MS = 1_500;

    final Slot slot;
    Gauge gauge = new Gauge();
    Fleet.Seat seat;
    /// Null unless its worker is demoted, and it has been found slow itself.
    @Nullable
    Slowness verdict;

    long seenMs = NEVER;
    /// When its bins may next be looked at.
    long dueMs = NEVER;

    long copiedMs = NEVER;
    /// Since when it has had an excess that no standby could take, or [Long#MAX_VALUE].
    long stuckSinceMs = Long.MAX_VALUE;

    private long writer;
    private double promisedLoad;
    private long promisedMs = NEVER;
    private long copyingMs = NEVER;

    WriterHistory(Slot slot) {
        this.slot = slot;
        this.seat = new Fleet.Seat(slot, 0, false, false, false, false, 0, NEVER);
    }

    void onReport(long from, Vitals report) {
        if (from != writer) {
            writer = from;
            gauge = new Gauge();
        }
        gauge.add(report);
    }

    void onSeat(Fleet.Seat latest, long nowMs) {
        if (latest.bins() < seat.bins()) {
            gauge.onBinsLeft(latest.bins() / (double) seat.bins());
        }
        if (latest.isReceiving() && nowMs - promisedMs < SHOWING_MS) {
            promisedMs = nowMs;
        }
        copyingMs = latest.isCopying() ? nowMs : copyingMs;
        seat = latest;
        seenMs = nowMs;
    }

    /// Whether it has fetched files within the time that its gauge covers.
    boolean hasCopied() {
        return seenMs - copyingMs < 1_000L * Gauge.KEPT / Gauge.SECOND;
    }

    /// Its load once it has the bins that are on their way to it.
    double expectedLoad(long nowMs) {
        return Math.max(gauge.load(), nowMs - promisedMs < SHOWING_MS ? promisedLoad : 0);
    }

    void promise(double load, long nowMs) {
        promisedLoad = load;
        promisedMs = nowMs;
    }
}
