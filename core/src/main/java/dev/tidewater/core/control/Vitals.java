package dev.tidewater.core.control;

import dev.tidewater.core.message.Bottleneck;
import dev.tidewater.core.message.Effort;
import dev.tidewater.core.message.WorkerMessage.Heartbeat;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/// One of a writer's reports, as the leader has heard it. They come five times a second, and a few come sooner
/// when its thread has reached its limit.
///
/// @param ownedMs how far its own bins are behind the other readers of their lanes, at worst
/// @param followedMs the same for the bins that it follows
/// @param pauseMs the longest that its thread was kept from running
/// @param awaitsLog whether output from before its previous report is unacknowledged
public record Vitals(
        long heardMs,
        long ownedMs,
        long followedMs,
        long pauseMs,
        Bottleneck bottleneck,
        boolean awaitsLog,
        Effort effort) {
    /// A thread whose own bins take this share of it has little left for a queue.
    static final double BUSY = 0.65;

    private static final long EARLY_US = Heartbeat.USUAL_INTERVAL_MS * 1_000 * 3 / 4;

    /// What a writer waited for in most of some reports.
    public static Bottleneck bottleneck(List<Vitals> reports) {
        return Stream.of(Bottleneck.values())
                .max(Comparator.comparingLong(each -> reports.stream()
                        .filter(report -> report.bottleneck() == each)
                        .count()))
                .orElseThrow();
    }

    public boolean isEarly() {
        return effort.spanUs() < EARLY_US;
    }

    long ownUs() {
        return effort.eventsUs() + effort.backgroundUs();
    }

    boolean isBusy() {
        return ownUs() >= BUSY * effort.spanUs();
    }

    /// Whether it is busy even without its waits for a core or a disk.
    public boolean isFull() {
        return ownUs() - effort.deniedUs() - effort.diskUs() >= BUSY * effort.spanUs();
    }

    /// A busy thread answers for its whole backlog, even if no other reader is ahead of it.
    public long lateMs() {
        return isBusy() ? Math.max(ownedMs, effort.behindMs()) : ownedMs;
    }

    long worstMs() {
        return Math.max(lateMs(), followedMs);
    }
}
