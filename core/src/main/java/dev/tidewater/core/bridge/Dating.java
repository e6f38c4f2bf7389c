package dev.tidewater.core.bridge;

import dev.tidewater.core.log.LogRecord;
import dev.tidewater.core.wire.SourceTime;
import java.util.List;
import java.util.concurrent.TimeUnit;

/// Gives one partition's records their times. Producers stamp them, and time never goes back, so one stamp that is far
/// ahead would make all that follows late. Such a record takes the time of a neighbour.
final class Dating implements AutoCloseable {
    /// No record's time. It stands for a time that has not begun, or is not known yet.
    static final long NONE = 0;

    /// That of a record which has no stamp, and follows none that has.
    static final long EARLIEST_MS = 1;

    /// A longer leap within history is believed only if the records that follow bear it out.
    static final long LEAP_MS = TimeUnit.HOURS.toMillis(1);

    private static final int LEAST_WITNESSES = 3;

    private final Witnesses witnesses;
    private long timeMs;

    /// @param timeMs of the record before the first, or [#NONE]
    Dating(Witnesses witnesses, long timeMs) {
        this.witnesses = witnesses;
        this.timeMs = timeMs;
    }

    /// The time of the partition's next record, or [#NONE] until those that follow it have been fetched.
    ///
    /// @param drainedMs when the partition was last seen without this record
    long next(LogRecord record, long presentMs, long drainedMs) {
        long stampMs = record.timestampMs();
        long latestMs = presentMs + SourceTime.SKEW_MS;
        timeMs = Math.min(timeMs, latestMs);
        boolean isInFuture = stampMs > latestMs;
        long datedMs = isInFuture ? timeMs : stampMs;
        // Only of a record that was seen to arrive is it known that its stamp was not in the future then.
        boolean cameInTime = Math.abs(stampMs - drainedMs) <= SourceTime.SKEW_MS;
        if (isInFuture ? timeMs == NONE : stampMs > timeMs + (cameInTime ? LEAP_MS : SourceTime.SKEW_MS)) {
            List<Long> stamps = witnesses.after(record.offset());
            if (stamps == null) {
                return NONE;
            }
            List<Long> possible =
                    stamps.stream().filter(each -> each > 0 && each <= latestMs).toList();
            datedMs = isInFuture ? possible.stream().findFirst().orElse(presentMs) : borneOut(stampMs, possible);
            if (datedMs == stampMs && !cameInTime) {
                datedMs = unlessOvertaking(stampMs, possible);
            }
        }
        timeMs = Math.max(EARLIEST_MS, Math.max(timeMs, datedMs));
        return timeMs;
    }

    private static long borneOut(long stampMs, List<Long> following) {
        List<Long> earlier =
                following.stream().filter(each -> each < stampMs - LEAP_MS).toList();
        boolean isStray = earlier.size() >= LEAST_WITNESSES && 2 * earlier.size() > following.size();
        return isStray ? earlier.getFirst() : stampMs;
    }

    /// A record that is read late cannot be held against the clock. It is taken for one from a fast clock if it
    /// would make most of its next ones late, although those are in order without it.
    ///
    /// Even a fast clock shows how much time passes between its records. A later record that has not moved on by as
    /// much is late either way, and speaks for a slow source.
    private long unlessOvertaking(long stampMs, List<Long> following) {
        int overtaken = 0;
        int agreeing = 1;
        long leastMs = stampMs;
        long passedMs = 0;
        for (long each : following) {
            passedMs = Math.max(passedMs, each - stampMs);
            if (each >= stampMs - SourceTime.SKEW_MS || each < timeMs + passedMs - SourceTime.SKEW_MS) {
                agreeing++;
            } else if (each >= timeMs) {
                overtaken++;
                leastMs = Math.min(leastMs, each);
            }
            if (overtaken >= LEAST_WITNESSES && overtaken > agreeing) {
                return timeMs == NONE ? leastMs : timeMs;
            }
        }
        return stampMs;
    }

    @Override
    public void close() {
        witnesses.close();
    }
}
