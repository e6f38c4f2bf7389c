package dev.tidewater.internal.sharing;

import dev.tidewater.api.fields.Instances;
import java.lang.reflect.Constructor;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/// A subclass of one of the JDK's entries, as Guava's maps have. Its parts are its own fields, its key and its value.
///
/// @param constructor runs only the JDK's
record OwnEntry(OwnFields fields, Constructor<?> constructor) implements Anatomy {
    @Override
    public @Nullable Object[] partsOf(Object entry) {
        @Nullable Object[] parts = Arrays.copyOf(fields.partsOf(entry), fields.count() + 2);
        parts[fields.count()] = ((Map.Entry<?, ?>) entry).getKey();
        parts[fields.count() + 1] = ((Map.Entry<?, ?>) entry).getValue();
        return parts;
    }

    @Override
    public Object finish(Object original, @Nullable Object[] parts) throws IllegalAccessException {
        return fields.finish(Instances.make(constructor, parts[fields.count()], parts[fields.count() + 1]), parts);
    }
}
