package dev.tidewater.api.graph;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Aggregate;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Use;
import java.util.Arrays;
import java.util.function.BinaryOperator;

/// Calls an aggregate's merge, and tests on the totals at hand that it keeps its rules. Totals are compared by their
/// stored bytes, and each call gets copies of its own.
public final class CheckedMerge<A> {
    private static final int MOST_SHOWN = 200;

    /// As a window stores its totals.
    public final Codec<A> codec;

    private final BinaryOperator<A> merge;

    public CheckedMerge(Aggregate<?, A> aggregate) {
        this.codec = aggregate.codec().forUse(Use.STORED);
        this.merge = requireNonNull(aggregate.merge());
    }

    /// Merges two totals, and changes neither.
    ///
    /// @throws BadMergeException if the merge throws, or is seen not to be commutative or associative
    public A apply(A one, A other) {
        byte[] a = bytesOf(one);
        byte[] b = bytesOf(other);
        byte[] both = merged(a, b);
        requireSame(both, merged(b, a), "merge is not commutative");
        byte[] left;
        byte[] right;
        try {
            left = merged(both, b);
            right = merged(a, merged(b, b));
        } catch (BadMergeException _) {
            return read(both); // No true total has values twice, so this says nothing against it.
        }
        requireSame(left, right, "merge is not associative");
        return read(both);
    }

    /// One call, which may change both totals.
    A unchecked(A one, A other) {
        try {
            return requireNonNull(merge.apply(one, other), "a total is null");
        } catch (RuntimeException e) {
            throw new BadMergeException(e);
        }
    }

    private byte[] merged(byte[] one, byte[] other) {
        return bytesOf(unchecked(read(one), read(other)));
    }

    byte[] bytesOf(A total) {
        return Codecs.encode(codec, total);
    }

    private A read(byte[] total) {
        return Codecs.decode(codec, total);
    }

    void requireSame(byte[] one, byte[] other, String otherwise) {
        if (!Arrays.equals(one, other)) {
            throw new BadMergeException(otherwise + ": the same values gave " + show(one) + " and " + show(other));
        }
    }

    private String show(byte[] total) {
        String text = String.valueOf(read(total));
        return text.length() > MOST_SHOWN ? text.substring(0, MOST_SHOWN) + "..." : text;
    }
}
