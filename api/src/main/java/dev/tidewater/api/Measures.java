package dev.tidewater.api;

import static java.util.stream.Collectors.joining;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// The total of [Aggregate#measuring]: a number for each [Measure].
public final class Measures {
    final List<String> names;
    final long[] numbers;

    /// How many times 2^64 each number lacks. Null while all are whole.
    long @Nullable [] carries;

    Measures(List<String> names, long[] numbers) {
        this.names = names;
        this.numbers = numbers;
    }

    /// The number of the measure with this name.
    ///
    /// @throws IllegalArgumentException if the aggregate has no such measure
    /// @throws ArithmeticException if it is a sum that does not fit in a `long`; [#exact] gives that
    public long get(String name) {
        int index = indexOf(name);
        if (carryAt(index) != 0) {
            throw new ArithmeticException(
                    "the sum '" + name + "' is " + exactAt(index) + ", which does not fit in a long");
        }
        return numbers[index];
    }

    /// The same, however large it is.
    public BigInteger exact(String name) {
        return exactAt(indexOf(name));
    }

    private int indexOf(String name) {
        int index = names.indexOf(name);
        if (index < 0) {
            throw new IllegalArgumentException("no measure is named '" + name + "': use one of " + names);
        }
        return index;
    }

    private BigInteger exactAt(int index) {
        return BigInteger.valueOf(carryAt(index)).shiftLeft(Long.SIZE).add(BigInteger.valueOf(numbers[index]));
    }

    long carryAt(int index) {
        return carries == null ? 0 : carries[index];
    }

    void addCarry(int index, long carry) {
        if (carry != 0) {
            long[] all = carries == null ? new long[numbers.length] : carries;
            all[index] += carry;
            carries = Arrays.stream(all).allMatch(each -> each == 0) ? null : all;
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Measures that
                && names.equals(that.names)
                && Arrays.equals(numbers, that.numbers)
                && Arrays.equals(carries, that.carries);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(numbers);
    }

    /// Such as `{rides=3, cents=2150}`.
    @Override
    public String toString() {
        return IntStream.range(0, numbers.length)
                .mapToObj(i -> names.get(i) + "=" + exactAt(i))
                .collect(joining(", ", "{", "}"));
    }
}
