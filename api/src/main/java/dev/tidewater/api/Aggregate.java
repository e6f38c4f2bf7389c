package dev.tidewater.api;

import dev.tidewater.api.graph.Rules;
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

    /// Counts the values. It has a merge.
    public static <V> Aggregate<V, Long> count() {
        return Aggregate.<V>sum(_ -> 1).withMerge(Math::addExact);
    }

    /// Adds up a number from each value. A value that would overflow the sum is rejected. Which one that is depends on
    /// their order, so it has no merge. If the sum cannot overflow, add `withMerge(Math::addExact)`.
    public static <V> Aggregate<V, Long> sum(ToLongFunction<V> amount) {
        return new Aggregate<>(
                Codecs.longs(), amount::applyAsLong, (sum, value) -> Math.addExact(sum, amount.applyAsLong(value)));
    }

    /// Combines the values two at a time.
    public static <V> Aggregate<V, V> reduce(Codec<V> codec, BiFunction<V, V, V> combine) {
        return new Aggregate<>(codec, value -> value, combine);
    }

    /// Makes a total of each value, and merges those. See [#withMerge].
    public static <V, A> Aggregate<V, A> merging(Codec<A> codec, Function<V, A> totalOf, BinaryOperator<A> merge) {
        // A total may be the value itself, which goes on to other windows and readers, and the merge may change it.
        Function<V, A> apart = Rules.ofCaller() >= Rules.FOURTH ? totalOf.andThen(Copies.by(codec)) : totalOf;
        return new Aggregate<>(codec, totalOf, (total, value) -> merge.apply(total, apart.apply(value)), merge);
    }

    /// Lets a window that follows a `keyBy` have the results of earlier windows and timers added up by the workers that
    /// send them, so that a key with very many is no burden to its own worker.
    ///
    /// @param both gives the total of two totals' values, and may change and return either. It must not throw, and
    ///     must give the same bytes as `add` however the values are ordered and grouped. Sums of `double`s do not.
    public Aggregate<V, A> withMerge(BinaryOperator<A> both) {
        return new Aggregate<>(codec, first, add, both);
    }
}
