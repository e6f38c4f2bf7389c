package dev.tidewater.core.worker.cursor;

import dev.tidewater.core.log.AgreedClock;
import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.log.Offsets;
import java.util.ArrayDeque;
import java.util.Deque;

/// What a writer has seen of the stamps between a record in doubt and its lane's end. It only decides which settler
/// the writer asks for, so replays need not see the same.
final class Backlog {
    private record Leap(long offset, long fromMs, long byMs) {}

    /// In their order, and each smaller than the one before.
    private final Deque<Leap> leaps = new ArrayDeque<>();

    private long latestMs = Long.MIN_VALUE;
    private long latestOffset = Offsets.BEFORE_ALL;

    /// Forgets what lies before a record.
    void beginAt(LogRecord record) {
        while (!leaps.isEmpty() && leaps.getFirst().offset() <= record.offset()) {
            leaps.removeFirst();
        }
        if (latestOffset <= record.offset() && record.isStampedByBroker()) {
            latestOffset = record.offset();
            latestMs = record.timestampMs();
        }
    }

    void add(LogRecord record) {
        if (!record.isStampedByBroker() || record.timestampMs() <= latestMs) {
            return;
        }
        long byMs = record.timestampMs() - Math.max(0, latestMs);
        if (byMs > AgreedClock.TOLERANCE_MS) {
            while (!leaps.isEmpty() && leaps.getLast().byMs() <= byMs) {
                leaps.removeLast();
            }
            leaps.add(new Leap(record.offset(), latestMs, byMs));
        }
        latestOffset = record.offset();
        latestMs = record.timestampMs();
    }

    /// The time up to which its stamps can be believed. If they end in the future, the clock has been wrong at least
    /// since the last leap that could have taken them there.
    long believedThroughMs(long presentMs) {
        if (latestMs <= presentMs + AgreedClock.TOLERANCE_MS) {
            return presentMs;
        }
        return leaps.reversed().stream()
                .filter(leap -> latestMs - leap.byMs() <= presentMs + AgreedClock.TOLERANCE_MS)
                .mapToLong(leap -> Math.min(presentMs, leap.fromMs()))
                .findFirst()
                .orElse(0);
    }
}
