package dev.tidewater.api;

import dev.tidewater.internal.graph.ProvenMerge;
import dev.tidewater.internal.graph.Rules;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/// How a window's values add up to a total of type `A`.
///
/// @param codec stores the total while its window is open
/// @param first gives the total of a window's first value alone
/// @param add gives the total with one more value; it may change and return the total that it is given
/// @param merge see [#withMerge]
public record Aggregate<V, A>(
        Codec<A> codec,
        Function<V, A> first,
        BiFunction<A, V, A> add,
        @Nullable BinaryOperator<A> merge) {
    /// One that takes its values one by one, in order.
    public Aggregate(Codec<A> codec, Function<V, A> first, BiFunction<A, V, A> add) {
        this(codec, first, add, null);
    }

    /// Counts the values. After a `keyBy`, the workers that send the results of earlier windows and timers count them
    /// first, so that a key with very many is no burden to its own worker.
    public static <V> Aggregate<V, Long> count() {
        return ProvenMerge.addTo(sum(_ -> 1), Long::sum);
    }

    /// Works out several counts, sums, minima and maxima at once. Like [#count], it is added up before a `keyBy`.
    ///
    /// An upgrade keeps its open windows if it has the same measures, with the same names and in the same order.
    @SafeVarargs
    @SuppressWarnings("varargs") // The array is only copied.
    public static <V> Aggregate<V, Measures> measuring(Measure<V>... measures) {
        return new Measuring<>(List.of(measures)).aggregate();
    }

    /// The same with a [Codec#type] of your choice, which is then all that an upgrade compares. So it can take over
    /// the open windows of a codec that wrote the same numbers in the same order, with [ByteWriter#putInt] for a
    /// `minInt` or a `maxInt`, and with [ByteWriter#putLong] for the others.
    @SafeVarargs
    @SuppressWarnings("varargs") // The array is only copied.
    public static <V> Aggregate<V, Measures> measuring(String type, Measure<V>... measures) {
        return new Measuring<>(type, List.of(measures)).aggregate();
    }

    /// Adds up a number from each value. A value that would overflow the sum is rejected.
    public static <V> Aggregate<V, Long> sum(ToLongFunction<V> amount) {
        return new Aggregate<>(
                Codecs.longs(), amount::applyAsLong, (sum, value) -> Math.addExact(sum, amount.applyAsLong(value)));
    }

    /// Combines the values two at a time.
    public static <V> Aggregate<V, V> reduce(Codec<V> codec, BiFunction<V, V, V> combine) {
        return new Aggregate<>(codec, value -> value, combine);
    }

    /// Lists the `count` greatest values, the greatest first. Of two that tie, the one that came earlier goes first.
    public static <V> Aggregate<V, List<V>> top(int count, Comparator<? super V> order, Codec<V> codec) {
        return new Ranking<V>(count, order, null, value -> value).aggregate(codec);
    }

    /// The same, but lists only the greatest of the values whose ids are `equals`.
    public static <V> Aggregate<V, List<V>> top(
            int count, Comparator<? super V> order, Function<V, ?> id, Codec<V> codec) {
        return new Ranking<>(count, order, id, Ranking.asStored(codec)).aggregate(codec);
    }

    /// Makes a total of each value, and merges that into the window's. The merge may change and return either total.
    public static <V, A> Aggregate<V, A> merging(Codec<A> codec, Function<V, A> totalOf, BinaryOperator<A> merge) {
        // A total may be the value itself, which goes on to other windows and readers, and the merge may change it.
        boolean copies = Rules.ofCaller() >= Rules.FOURTH;
        Function<V, A> apart = copies ? totalOf.andThen(Copies.by(codec)) : totalOf;
        return new Aggregate<>(codec, totalOf, (total, value) -> merge.apply(total, apart.apply(value)), merge);
    }

    /// Lets two sessions become one, in [KeyedStream#sessionsByOwnTime]. It also reads the totals that workers of
    /// Tidewater 0.3.0 have sent.
    ///
    /// @param both gives the total of two totals' values, and may change and return either
    public Aggregate<V, A> withMerge(BinaryOperator<A> both) {
        return new Aggregate<>(codec, first, add, both);
    }
}
