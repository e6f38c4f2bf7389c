package dev.tidewater.core.bin;

/// Numbers moments in the order in which they apply: by time, and a time's timers before its records.
public final class Turn {
    public static final long NEVER = Long.MAX_VALUE;

    private Turn() {}

    /// Times are not negative, so the sign's bit makes room for the kind.
    static long ofTimers(long timeMs) {
        return (timeMs << 1) ^ Long.MIN_VALUE;
    }

    public static long ofRecords(long timeMs) {
        return ofTimers(timeMs) + 1;
    }

    public static boolean isOfRecords(long turn) {
        return (turn & 1) != 0;
    }

    /// [Long#MAX_VALUE] for [#NEVER].
    public static long timeMs(long turn) {
        return (turn ^ Long.MIN_VALUE) >>> 1;
    }
}
