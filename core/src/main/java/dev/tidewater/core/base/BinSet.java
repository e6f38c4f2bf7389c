package dev.tidewater.core.base;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Arrays;
import java.util.BitSet;
import java.util.StringJoiner;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// An immutable set of bins of one lane, numbered from 0 within it. Written as ranges: `0-63,70`.
public final class BinSet {
    public static final BinSet EMPTY = new BinSet(new BitSet());
    /// The most bins that may be asked for in a stage.
    public static final int MAX_BINS = 1 << 17;
    /// Each lane's share is rounded up, so a stage can have more.
    private static final int MAX_ROUNDED_BINS = 2 * MAX_BINS;

    private final BitSet bits;
    private final int size;

    private BinSet(BitSet bits) {
        this.bits = bits;
        this.size = bits.cardinality();
    }

    public static BinSet of(int... bins) {
        return of(Arrays.stream(bins));
    }

    public static BinSet of(IntStream bins) {
        return new BinSet(bins.collect(BitSet::new, BitSet::set, BitSet::or));
    }

    public static BinSet copyOf(BitSet bins) {
        return new BinSet((BitSet) bins.clone());
    }

    /// The bins from `from` up to, but not including, `to`.
    public static BinSet range(int from, int to) {
        BitSet bits = new BitSet();
        bits.set(from, Math.max(from, to));
        return new BinSet(bits);
    }

    @JsonCreator
    public static BinSet parse(String text) {
        BitSet bits = new BitSet();
        for (int from = 0, to; from <= text.length() && !text.isEmpty(); from = to + 1) {
            to = endAt(',', text, from, text.length());
            int dash = endAt('-', text, from, to);
            int first = number(text, from, dash);
            int last = dash == to ? first : number(text, dash + 1, to);
            if (last < first || last >= MAX_ROUNDED_BINS) {
                throw new IllegalArgumentException(
                        "'" + text.substring(from, to) + "' is not a range of bins below " + MAX_ROUNDED_BINS);
            }
            bits.set(first, last + 1);
        }
        return new BinSet(bits);
    }

    private static int endAt(char separator, String text, int from, int to) {
        int found = text.indexOf(separator, from, to);
        return found < 0 ? to : found;
    }

    /// It makes no strings, since a leader reads hundreds of thousands of ranges in a second.
    private static int number(String text, int from, int to) {
        int first = from;
        int end = to;
        while (first < end && Character.isWhitespace(text.charAt(first))) {
            first++;
        }
        while (first < end && Character.isWhitespace(text.charAt(end - 1))) {
            end--;
        }
        return Integer.parseInt(text, first, end, 10);
    }

    public boolean contains(int bin) {
        return bits.get(bin);
    }

    public boolean containsAll(BinSet other) {
        return other.minus(this).isEmpty();
    }

    public boolean isEmpty() {
        return bits.isEmpty();
    }

    public int size() {
        return size;
    }

    /// The lowest bin that is not below this one, or -1.
    public int firstFrom(int bin) {
        return bits.nextSetBit(bin);
    }

    /// The lowest number that is not below this one, and not among its bins.
    public int firstMissingFrom(int bin) {
        return bits.nextClearBit(bin);
    }

    /// One more than the highest bin.
    public int end() {
        return bits.length();
    }

    /// In ascending order.
    public IntStream stream() {
        return bits.stream();
    }

    /// In ascending order.
    public int[] toArray() {
        int[] bins = new int[size];
        for (int i = 0, bin = -1; i < size; i++) {
            bin = bits.nextSetBit(bin + 1);
            bins[i] = bin;
        }
        return bins;
    }

    public BinSet union(BinSet other) {
        return other.isEmpty() ? this : combine(other, BitSet::or);
    }

    public BinSet intersect(BinSet other) {
        return end() <= other.end() ? combine(other, BitSet::and) : other.intersect(this);
    }

    public BinSet minus(BinSet other) {
        return bits.intersects(other.bits) ? combine(other, BitSet::andNot) : this;
    }

    private BinSet combine(BinSet other, BiConsumer<BitSet, BitSet> operation) {
        BitSet result = (BitSet) bits.clone();
        operation.accept(result, other.bits);
        return new BinSet(result);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof BinSet set && bits.equals(set.bits);
    }

    @Override
    public int hashCode() {
        return bits.hashCode();
    }

    @JsonValue
    @Override
    public String toString() {
        StringJoiner text = new StringJoiner(",");
        for (int first = bits.nextSetBit(0); first >= 0; ) {
            int end = bits.nextClearBit(first);
            text.add(end == first + 1 ? Integer.toString(first) : first + "-" + (end - 1));
            first = bits.nextSetBit(end);
        }
        return text.toString();
    }
}
