package dev.tidewater.core.log;

/// The offsets of a partition from one on, and before another.
public record Offsets(long from, long to) {
    /// Less than any record's. A lane that a resize has added begins with negative offsets.
    public static final long BEFORE_ALL = Long.MIN_VALUE / 2;

    public boolean contains(long offset) {
        return from <= offset && offset < to;
    }

    public long count() {
        return Math.max(0, to - from);
    }
}
