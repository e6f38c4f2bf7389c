package dev.tidewater.internal.sharing;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Context;
import dev.tidewater.api.Job;
import dev.tidewater.api.KeyedFunction;
import dev.tidewater.api.fields.Instances;
import java.lang.reflect.Array;
import java.lang.reflect.Modifier;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/// Picks the [Anatomy] of each class.
final class Anatomies {
    /// These are no data, or cannot change. They go by name, since a job may have its own copy of a library.
    private static final Set<String> NOT_ENTERED = Set.of(
            Enum.class.getName(),
            Job.class.getName(),
            KeyedFunction.class.getName(),
            Codec.class.getName(),
            Context.class.getName(),
            Whole.Hidden.class.getName(),
            "com.google.protobuf.MessageLite",
            "com.google.protobuf.ByteString",
            "com.google.protobuf.Descriptors$GenericDescriptor",
            "com.fasterxml.jackson.core.ObjectCodec",
            "org.apache.avro.Schema",
            "org.apache.avro.generic.GenericData",
            "org.apache.logging.log4j.Logger",
            "org.slf4j.Logger");

    private static final ClassValue<Optional<Anatomy>> ALL = new ClassValue<>() {
        @Override
        protected Optional<Anatomy> computeValue(Class<?> type) {
            return Optional.ofNullable(type.isHidden() || isNotEntered(type) ? null : pick(type));
        }
    };

    /// One that is made from its parts at once.
    private record Holder(Function<Object, @Nullable Object[]> parts, Function<@Nullable Object[], Object> maker)
            implements Anatomy {
        @Override
        public @Nullable Object[] partsOf(Object object) {
            return parts.apply(object);
        }

        @Override
        public Object finish(Object original, @Nullable Object[] parts) {
            return maker.apply(parts);
        }
    }

    private record References(Class<?> component) implements Anatomy {
        @Override
        public @Nullable Object[] partsOf(Object array) {
            return Arrays.copyOf((Object[]) array, Array.getLength(array), Object[].class);
        }

        @Override
        public long sizeOf(Object array) {
            return Array.getLength(array);
        }

        @Override
        public Object shellFor(Object original) {
            return Array.newInstance(component, Array.getLength(original));
        }

        @Override
        public Object finish(Object shell, @Nullable Object[] parts) {
            System.arraycopy(parts, 0, shell, 0, parts.length);
            return shell;
        }
    }

    private Anatomies() {}

    /// Null if its objects cannot change, or cannot be looked into.
    static @Nullable Anatomy of(Class<?> type) {
        return ALL.get(type).orElse(null);
    }

    static boolean isOfJdk(Class<?> type) {
        return type.getModule().isNamed();
    }

    static boolean isNotEntered(@Nullable Class<?> type) {
        return type != null
                && (NOT_ENTERED.contains(type.getName())
                        || isNotEntered(type.getSuperclass())
                        || Arrays.stream(type.getInterfaces()).anyMatch(Anatomies::isNotEntered));
    }

    private static @Nullable Anatomy pick(Class<?> type) {
        if (type.isArray() && !type.getComponentType().isPrimitive()) {
            return new References(type.getComponentType());
        }
        if (isContainer(baseOf(type)) && !Modifier.isAbstract(baseOf(type).getModifiers())) {
            OwnFields fields = OwnFields.of(type);
            return fields == null ? null : new Contents(fields);
        } else if (isOfJdk(type)) {
            return ofJdk(type);
        }
        OwnFields fields = hasOnlyOwnFields(type) ? OwnFields.of(type) : null;
        return fields == null || fields.cannotChange() ? null : fields;
    }

    /// For a job's subclass of one of the JDK's entries, which the fourth rules did not look into. Otherwise null.
    static @Nullable Anatomy ofOwnEntry(Class<?> type) {
        OwnFields fields = !isOfJdk(type) && Map.Entry.class.isAssignableFrom(baseOf(type)) ? OwnFields.of(type) : null;
        return fields == null
                ? null
                : new OwnEntry(fields, Instances.blankConstructorOf(type, baseOf(type), Object.class, Object.class));
    }

    /// Whether it is a job's class, and inherits no data from the JDK.
    static boolean hasOnlyOwnFields(Class<?> type) {
        Class<?> base = baseOf(type);
        boolean isSkeleton = isContainer(base) && Modifier.isAbstract(base.getModifiers());
        return !isOfJdk(type)
                && !type.isArray()
                && (isSkeleton || base == Object.class || base == Record.class || base == Number.class);
    }

    /// The nearest class of the JDK that it extends, or is.
    static Class<?> baseOf(Class<?> type) {
        return isOfJdk(type) ? type : baseOf(requireNonNull(type.getSuperclass()));
    }

    private static boolean isContainer(Class<?> type) {
        return Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type);
    }

    private static @Nullable Anatomy ofJdk(Class<?> type) {
        if (type == Optional.class) {
            return new Holder(
                    optional -> ((Optional<?>) optional).stream().toArray(),
                    parts -> Optional.of(requireNonNull(parts[0])));
        } else if (type == AtomicReference.class) {
            return new Holder(
                    reference -> new @Nullable Object[] {((AtomicReference<?>) reference).get()},
                    parts -> new AtomicReference<>(parts[0]));
        } else if (Map.Entry.class.isAssignableFrom(type)) {
            return new Holder(
                    entry -> new @Nullable Object[] {
                        ((Map.Entry<?, ?>) entry).getKey(), ((Map.Entry<?, ?>) entry).getValue()
                    },
                    parts -> type == AbstractMap.SimpleImmutableEntry.class
                            ? new AbstractMap.SimpleImmutableEntry<>(parts[0], parts[1])
                            : new AbstractMap.SimpleEntry<>(parts[0], parts[1]));
        }
        return Whole.of(type);
    }
}
