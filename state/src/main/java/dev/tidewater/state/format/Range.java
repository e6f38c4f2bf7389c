package dev.tidewater.state.format;

import java.util.List;

/// The hashes from `from` up to but not including `to`: all of them, halved some number of times.
public record Range(long from, long to) {
    public static final Range ALL = new Range(Integer.MIN_VALUE, Integer.MAX_VALUE + 1L);

    public long width() {
        return to - from;
    }

    public boolean contains(Range other) {
        return from <= other.from && other.to <= to;
    }

    public List<Range> halves() {
        long middle = from + width() / 2;
        return List.of(new Range(from, middle), new Range(middle, to));
    }

    /// How much of an amount that is spread evenly over this range lies in `inner`.
    public long share(long amount, Range inner) {
        return amount / (width() / inner.width());
    }
}
