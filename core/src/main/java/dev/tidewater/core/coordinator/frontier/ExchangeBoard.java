package dev.tidewater.core.coordinator.frontier;

import dev.tidewater.core.coordinator.view.StatusView.ExchangeView;
import java.util.List;

/// All that passes between a [Coordinator] and its [Aggregator], which may run on different threads.
public final class ExchangeBoard {
    /// The aggregator gets about this many reports a millisecond at most, however many writers there are.
    private static final int REPORTS_PER_MS = 15;

    private static final long LEAST_INTERVAL_MS = 5;

    /// What the aggregator last said, for the status.
    public record Notice(List<ExchangeView> exchanges, List<String> problems) {}

    private volatile long intervalMs = LEAST_INTERVAL_MS;
    private volatile Notice notice = new Notice(List.of(), List.of());

    /// The least time between two of a writer's reports.
    public long intervalMs() {
        return intervalMs;
    }

    public void scaleTo(int writers) {
        intervalMs = Math.max(LEAST_INTERVAL_MS, writers / REPORTS_PER_MS);
    }

    public Notice notice() {
        return notice;
    }

    void post(Notice latest) {
        notice = latest;
    }
}
