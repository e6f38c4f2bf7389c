package dev.tidewater.core.progress;

/// The records that a bridge's lane has copied and that could not count at their own timestamps.
///
/// @param worstMs the longest that one of them was read after its timestamp
public record LateRecords(long count, long worstMs) {
    public static final LateRecords NONE = new LateRecords(0, 0);

    /// These together with others.
    public LateRecords plus(LateRecords others) {
        return new LateRecords(count + others.count, Math.max(worstMs, others.worstMs));
    }
}
