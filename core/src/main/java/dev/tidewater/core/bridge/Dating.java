package dev.tidewater.core.bridge;

import dev.tidewater.core.log.LogReader;
import dev.tidewater.core.wire.SourceTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/// Gives one partition's records their times. Producers stamp them, and time never goes back, so one stamp that is far
/// ahead would make all that follows late. Such a record takes the time of a neighbour.
final class Dating {
    /// A longer leap within history is believed only if the records that follow bear it out.
    private static final long LEAP_MS = TimeUnit.HOURS.toMillis(1);

    private static final int WITNESSES = 64;
    private static final int LEAST_WITNESSES = 3;

    private long timeMs;

    /// @param timeMs of the record before the first, or 0
    Dating(long timeMs) {
        this.timeMs = timeMs;
    }

    /// The time of the reader's next record, which has this stamp. Call [LogReader#peek] again afterwards.
    long next(LogReader records, long stampMs, long presentMs) {
        long latestMs = presentMs + SourceTime.SKEW_MS;
        timeMs = Math.min(timeMs, latestMs);
        if (stampMs > latestMs) {
            if (timeMs == 0) {
                timeMs = stamps(records).stream()
                        .filter(each -> each <= latestMs)
                        .findFirst()
                        .map(each -> Math.max(each, 0))
                        .orElse(presentMs);
            }
        } else if (stampMs > timeMs + LEAP_MS) {
            List<Long> stamps = stamps(records);
            List<Long> earlier = stamps.stream()
                    .filter(each -> each > timeMs && each < stampMs - LEAP_MS)
                    .toList();
            boolean isStray = earlier.size() >= LEAST_WITNESSES && 2 * earlier.size() > stamps.size();
            timeMs = isStray ? earlier.getFirst() : stampMs;
        } else {
            timeMs = Math.max(timeMs, stampMs);
        }
        return timeMs;
    }

    private static List<Long> stamps(LogReader records) {
        List<Long> stamps = new ArrayList<>();
        records.preview(WITNESSES, record -> stamps.add(record.timestampMs()));
        return stamps;
    }
}
