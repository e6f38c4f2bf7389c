package dev.tidewater.internal.sharing;

import java.io.StringWriter;
import java.util.Arrays;
import java.util.StringJoiner;
import java.util.TimeZone;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Objects of the JDK that show when they have changed, but cannot be remade.
sealed interface Watched extends Anatomy {
    static @Nullable Anatomy of(Class<?> type) {
        if (Throwable.class.isAssignableFrom(type)) {
            OwnFields fields = OwnFields.of(type);
            return fields == null ? null : new Thrown(fields);
        }
        boolean isShownWhole = Stream.of(
                        Number.class,
                        CharSequence.class,
                        StringJoiner.class,
                        StringWriter.class,
                        TimeZone.class,
                        AtomicIntegerArray.class,
                        AtomicLongArray.class)
                .anyMatch(shown -> shown.isAssignableFrom(type));
        return isShownWhole && Anatomies.isOfJdk(type) ? new ByText() : null;
    }

    @Override
    default Object finish(Object original, @Nullable Object[] parts) throws InstantiationException {
        throw new InstantiationException(original.getClass().getName());
    }

    /// Its text shows all that it holds.
    record ByText() implements Watched {
        @Override
        public @Nullable Object[] partsOf(Object object) {
            return new Object[] {object.toString()};
        }

        @Override
        public boolean hasChanged(Object object, @Nullable Object[] before) {
            return !object.toString().equals(before[0]);
        }
    }

    record Thrown(OwnFields fields) implements Watched {
        @Override
        public @Nullable Object[] partsOf(Object object) {
            Throwable thrown = (Throwable) object;
            return Stream.of(fields.partsOf(thrown), new Throwable[] {thrown.getCause()}, thrown.getSuppressed())
                    .flatMap(Arrays::stream)
                    .toArray();
        }
    }
}
