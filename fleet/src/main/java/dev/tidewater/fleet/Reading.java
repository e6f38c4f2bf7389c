package dev.tidewater.fleet;

/// One event of a vehicle: the fields of a `Telemetry` message.
@SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
record Reading(long seq, long deviceTimeMs, int fleet, int latE6, int lonE6, int[] signals, long sentUs) {
    private static final int CELL_SIZE_E6 = 50_000;
    private static final long DEVICE_TIME_LIMIT_MS = 1L << 48;

    void checkRanges() {
        if (deviceTimeMs < 0 || deviceTimeMs >= DEVICE_TIME_LIMIT_MS) {
            throw new IllegalArgumentException("device_time_ms is out of range: " + deviceTimeMs);
        }
        if (signals.length != Codebook.SIGNALS) {
            throw new IllegalArgumentException("expected 8 signals, but found " + signals.length);
        }
        for (int i = 0; i < Codebook.SIGNALS; i++) {
            if (signals[i] < 0 || signals[i] > Codebook.MAX_SIGNAL) {
                throw new IllegalArgumentException("signal " + i + " is out of range: " + signals[i]);
            }
        }
    }

    int speed() {
        return signals[0];
    }

    /// The cell of the map that it is in.
    long cell() {
        return cellAt(latE6, lonE6);
    }

    static long cellAt(int latE6, int lonE6) {
        long row = Math.floorDiv(latE6, CELL_SIZE_E6);
        int column = Math.floorDiv(lonE6, CELL_SIZE_E6);
        return (row << 32) | Integer.toUnsignedLong(column);
    }
}
