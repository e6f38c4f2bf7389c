package dev.tidewater.core.bridge;

import dev.tidewater.core.log.AgreedClock;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/// Keeps the records of a topic with `LogAppendTime` in the order of their offsets, although a broker's clock is wrong.
/// A record whose timestamp cannot be right takes the time of the record before it.
final class AppendOrder {
    /// The most that two clocks can differ which are both taken as right.
    private static final long MOST_STEP_BACK_MS = 2 * AgreedClock.TOLERANCE_MS;

    /// For each partition, the time of its last copy, or 0 if that is not known.
    private long[] lastMs = {};

    void addPartition(long lastCopyMs) {
        lastMs = Arrays.copyOf(lastMs, lastMs.length + 1);
        lastMs[lastMs.length - 1] = lastCopyMs;
    }

    /// The time of the copy of a partition's next record. After a longer step back within a backlog, nothing shows
    /// which of the two clocks was wrong, so both records keep their timestamps.
    ///
    /// @param passedMs the time that the lanes have reached
    long date(int partition, long stampMs, long passedMs, long presentMs) {
        long backMs = lastMs[partition] - stampMs;

        boolean isBehind = backMs > 0 && (backMs <= MOST_STEP_BACK_MS || stampMs <= passedMs);
        if (!isAhead(stampMs, presentMs) && !isBehind) {
            lastMs[partition] = stampMs;
        }
        return lastMs[partition];
    }

    /// The same for a keyed table, whose latest value must win however long a step back is.
    ///
    /// @param ownMs the time that its timestamp gives it
    long dateChange(int partition, long stampMs, long ownMs, long presentMs) {
        if (!isAhead(stampMs, presentMs)) {
            lastMs[partition] = Math.max(lastMs[partition], ownMs);
        }
        return lastMs[partition];
    }

    private static boolean isAhead(long stampMs, long presentMs) {
        return stampMs > presentMs + AgreedClock.TOLERANCE_MS;
    }

    /// See [Progress#waitingMs].
    Map<Integer, Long> waitingAt(long timeMs) {
        Map<Integer, Long> waitingMs = new TreeMap<>();
        for (int partition = 0; partition < lastMs.length; partition++) {
            if (lastMs[partition] > timeMs) {
                waitingMs.put(partition, lastMs[partition]);
            }
        }
        return waitingMs;
    }
}
