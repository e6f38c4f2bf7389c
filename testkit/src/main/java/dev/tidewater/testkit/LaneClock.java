package dev.tidewater.testkit;

import static java.util.Objects.requireNonNullElse;

import dev.tidewater.api.Partitioning;
import java.util.NavigableMap;
import java.util.TreeMap;

/// The time of a source's lane. It is the largest timestamp so far, except while the lane waits for the copies of
/// misplaced records. The source's [Partitioning] says when it does. Under the fourth rules it waited on trial when
/// they began, and for good once the source had had such a record.
final class LaneClock {
    /// By the time from which each holds.
    private final NavigableMap<Long, Partitioning> declared = new TreeMap<>();

    private long timeMs = Long.MIN_VALUE;
    private long stampMs = Long.MIN_VALUE;
    private boolean waits;
    private int trialLeft;
    private boolean hasStrays;

    /// Replaces whatever was declared for this time or later.
    void declare(Partitioning partitioning, long fromMs) {
        declared.tailMap(fromMs).clear();
        declared.put(fromMs, partitioning);
    }

    /// Whether the source declares Java's partitioner at a time.
    boolean rejectsStraysAt(long atMs) {
        Long fromMs = declared.floorKey(atMs);
        return fromMs != null && declared.get(fromMs) == Partitioning.JAVA;
    }

    /// Comes before the first record.
    void start(int trialEvents) {
        beginTrial(trialEvents, 0);
        stampMs = 0;
        waits = mustWait();
    }

    /// Comes before the first record too.
    void setTo(long atMs, long largestMs) {
        timeMs = atMs;
        stampMs = Math.max(atMs, largestMs);
        waits = mustWait();
    }

    /// Has it wait from the next record on, for so many events at most.
    void beginTrial(int events, long atMs) {
        trialLeft = events;
        timeMs = Math.max(timeMs, atMs);
    }

    /// @param isKeyed whether the record has a key
    /// @param isStray whether it is misplaced, under rules that wait for such records
    void accept(long timestampMs, Signal signal, boolean isKeyed, boolean isStray) {
        if (signal instanceof Signal.Frontier(long passedMs) && waits) {
            timeMs = Math.max(timeMs, passedMs - 1);
            stampMs = Math.max(stampMs, timeMs);
        } else {
            stampMs = Math.max(stampMs, timestampMs);
            hasStrays |= isStray || signal instanceof Signal.Dated || signal instanceof Signal.Await;
            trialLeft = signal instanceof Signal.Proceed ? 0 : Math.max(0, trialLeft - (isKeyed ? 1 : 0));
        }
        waits = mustWait();
        timeMs = waits ? Math.max(timeMs, 1) : stampMs;
    }

    private boolean mustWait() {
        long sinceMs = requireNonNullElse(declared.floorKey(timeMs), Long.MIN_VALUE);
        if (declared.subMap(sinceMs, true, stampMs, true).containsValue(Partitioning.ANY)) {
            hasStrays = true; // Its producers may misplace records now, so no trial ends the wait.
            return true;
        }
        if (rejectsStraysAt(waits ? timeMs : stampMs)) {
            return false;
        }
        return hasStrays || trialLeft > 0;
    }

    boolean waits() {
        return waits;
    }

    long timeMs() {
        return timeMs;
    }

    /// The own time of the last record, unless that is a copy.
    long stampMs() {
        return stampMs;
    }
}
