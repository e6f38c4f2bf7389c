package dev.tidewater.internal.sharing;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Calendar;
import java.util.Date;
import java.util.DoubleSummaryStatistics;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/// A changeable value of the JDK that holds no other objects. Its one part is a copy of it.
///
/// @param content gives what two of them are compared by
@SuppressWarnings({"JavaUtilDate", "JdkObsolete"})
record Whole<T>(Class<T> type, UnaryOperator<T> copy, Function<T, Object> content) implements Anatomy {
    /// Hides the copy, which would else be taken apart in turn.
    record Hidden(Object copy) {}

    private static final List<Whole<?>> KNOWN = List.of(
            new Whole<>(StringBuilder.class, StringBuilder::new, Object::toString),
            new Whole<>(StringBuffer.class, StringBuffer::new, Object::toString),
            new Whole<>(Date.class, date -> (Date) date.clone(), date -> date),
            new Whole<>(Calendar.class, calendar -> (Calendar) calendar.clone(), calendar -> calendar),
            new Whole<>(BitSet.class, bits -> bits.get(0, bits.length()), bits -> bits),
            new Whole<>(AtomicBoolean.class, flag -> new AtomicBoolean(flag.get()), AtomicBoolean::get),
            new Whole<>(AtomicInteger.class, number -> new AtomicInteger(number.get()), AtomicInteger::get),
            new Whole<>(AtomicLong.class, number -> new AtomicLong(number.get()), AtomicLong::get),
            new Whole<>(
                    IntSummaryStatistics.class,
                    all -> new IntSummaryStatistics(all.getCount(), all.getMin(), all.getMax(), all.getSum()),
                    IntSummaryStatistics::getCount),
            new Whole<>(
                    LongSummaryStatistics.class,
                    all -> new LongSummaryStatistics(all.getCount(), all.getMin(), all.getMax(), all.getSum()),
                    LongSummaryStatistics::getCount),
            new Whole<>(DoubleSummaryStatistics.class, Whole::copyOf, DoubleSummaryStatistics::getCount),
            new Whole<>(
                    ByteBuffer.class,
                    Whole::copyOf,
                    bytes -> List.of(bytes.position(), bytes.limit(), bytes.order(), upToLimit(bytes))));

    static @Nullable Anatomy of(Class<?> type) {
        return type.isArray()
                ? new Whole<>(Object.class, Whole::copyOfArray, array -> array)
                : KNOWN.stream()
                        .filter(whole -> whole.type.isAssignableFrom(type))
                        .findFirst()
                        .orElse(null);
    }

    private static Object copyOfArray(Object array) {
        return switch (array) {
            case byte[] bytes -> bytes.clone();
            case int[] ints -> ints.clone();
            case long[] longs -> longs.clone();
            case double[] doubles -> doubles.clone();
            case float[] floats -> floats.clone();
            case short[] shorts -> shorts.clone();
            case char[] chars -> chars.clone();
            default -> ((boolean[]) array).clone();
        };
    }

    private static DoubleSummaryStatistics copyOf(DoubleSummaryStatistics all) {
        DoubleSummaryStatistics copy = new DoubleSummaryStatistics();
        copy.combine(all);
        return copy;
    }

    private static ByteBuffer copyOf(ByteBuffer bytes) {
        return ByteBuffer.allocate(bytes.capacity())
                .put(bytes.duplicate().clear())
                .limit(bytes.limit())
                .position(bytes.position())
                .order(bytes.order());
    }

    private static ByteBuffer upToLimit(ByteBuffer bytes) {
        return bytes.duplicate().rewind();
    }

    @Override
    public @Nullable Object[] partsOf(Object object) {
        return new Object[] {new Hidden(copy.apply(type.cast(object)))};
    }

    @Override
    public long sizeOf(Object object) {
        return switch (object) {
            case byte[] bytes -> bytes.length / Long.BYTES;
            case ByteBuffer bytes -> bytes.capacity() / Long.BYTES;
            case CharSequence text -> text.length() / Long.BYTES;
            case BitSet bits -> bits.length() / Long.SIZE;
            default -> object.getClass().isArray() ? Array.getLength(object) : 1;
        };
    }

    @Override
    public boolean hasChanged(Object object, @Nullable Object[] parts) {
        return object.getClass().isArray()
                ? !Objects.deepEquals(((Hidden) requireNonNull(parts[0])).copy, object)
                : !content.apply(kept(parts)).equals(content.apply(type.cast(object)));
    }

    @Override
    public Object finish(Object original, @Nullable Object[] parts) {
        return copy.apply(kept(parts));
    }

    private T kept(@Nullable Object[] parts) {
        return type.cast(((Hidden) requireNonNull(parts[0])).copy);
    }
}
