package dev.tidewater.api;

import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/// How a window's values add up to a total of type `A`.
///
/// @param codec stores the total while its window is open
/// @param first gives the total of a window's first value alone
/// @param add gives the total with one more value; it may change and return the total that it is given
public record Aggregate<V, A>(Codec<A> codec, Function<V, A> first, BiFunction<A, V, A> add) {
    /// Counts the values.
    public static <V> Aggregate<V, Long> count() {
        return sum(_ -> 1);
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
}
