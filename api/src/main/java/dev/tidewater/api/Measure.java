package dev.tidewater.api;

import static java.util.Objects.requireNonNull;

import java.util.Locale;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/// One named integer that a window works out from its values. Give any number of them to [Aggregate#measuring].
///
/// Each comes out the same however the values are ordered and grouped.
public final class Measure<V> {
    private enum Operation {
        SUM,
        MIN,
        MAX
    }

    final String name;
    /// Whether it is stored in four bytes, and not in eight.
    final boolean isInt;

    private final Operation operation;
    private final ToLongFunction<V> number;

    private Measure(String name, Operation operation, boolean isInt, ToLongFunction<V> number) {
        this.name = requireNonNull(name, "a measure needs a name");
        this.operation = operation;
        this.isInt = isInt;
        this.number = requireNonNull(number, "a measure needs a function");
    }

    /// How many values there are.
    public static <V> Measure<V> count(String name) {
        return sum(name, _ -> 1);
    }

    /// The sum of a number from each value. It is exact even if it passes a `long`'s range: see [Measures#get].
    public static <V> Measure<V> sum(String name, ToLongFunction<V> number) {
        return new Measure<>(name, Operation.SUM, false, number);
    }

    /// The least of a number from each value.
    public static <V> Measure<V> min(String name, ToLongFunction<V> number) {
        return new Measure<>(name, Operation.MIN, false, number);
    }

    /// The greatest of a number from each value.
    public static <V> Measure<V> max(String name, ToLongFunction<V> number) {
        return new Measure<>(name, Operation.MAX, false, number);
    }

    /// Like [#min], in four bytes of state instead of eight.
    public static <V> Measure<V> minInt(String name, ToIntFunction<V> number) {
        return new Measure<>(name, Operation.MIN, true, number::applyAsInt);
    }

    /// Like [#max], in four bytes of state instead of eight.
    public static <V> Measure<V> maxInt(String name, ToIntFunction<V> number) {
        return new Measure<>(name, Operation.MAX, true, number::applyAsInt);
    }

    long of(V value) {
        return number.applyAsLong(value);
    }

    long combine(long one, long other) {
        return switch (operation) {
            case SUM -> one + other;
            case MIN -> Math.min(one, other);
            case MAX -> Math.max(one, other);
        };
    }

    /// How many times 2^64 the `result` of [#combine] lacks.
    long carry(long one, long other, long result) {
        return operation == Operation.SUM && ((one ^ result) & (other ^ result)) < 0 ? Long.signum(one) : 0;
    }

    /// Its part of a [Codec#type].
    String type() {
        return name + ":" + operation.name().toLowerCase(Locale.ROOT) + (isInt ? "Int" : "");
    }
}
