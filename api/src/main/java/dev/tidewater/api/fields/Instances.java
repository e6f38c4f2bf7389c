package dev.tidewater.api.fields;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Makes instances of a job's classes.
public final class Instances {
    private static final List<Object> EMPTIES =
            List.of(Optional.empty(), OptionalInt.empty(), OptionalLong.empty(), OptionalDouble.empty());
    private static final List<Object> SAMPLES = List.of(
            "a", 1L, 1, 1.0, true, BigDecimal.ONE, Instant.EPOCH, LocalDate.EPOCH, List.of(), Set.of(), Map.of());

    private Instances() {}

    /// A record's canonical constructor, or another class's with no arguments, if it has one.
    public static @Nullable Constructor<?> constructorOf(Class<?> type) {
        Class<?>[] parameters = type.isRecord()
                ? Arrays.stream(type.getRecordComponents())
                        .map(RecordComponent::getType)
                        .toArray(Class<?>[]::new)
                : new Class<?>[0];
        try {
            Constructor<?> constructor = type.getDeclaredConstructor(parameters);
            return constructor.trySetAccessible() ? constructor : null;
        } catch (NoSuchMethodException _) {
            return null;
        }
    }

    /// One that runs none of the class's code, as Java's serialization uses. The JDK offers it for libraries, but the
    /// compiler warns of any use by name.
    public static Constructor<?> blankConstructorOf(Class<?> type) {
        return blankConstructorOf(type, Object.class);
    }

    /// The same, but it runs the constructor of a superclass that has these parameters.
    public static Constructor<?> blankConstructorOf(Class<?> type, Class<?> base, Class<?>... parameters) {
        try {
            Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
            return (Constructor<?>) factory.getMethod("newConstructorForSerialization", Class.class, Constructor.class)
                    .invoke(
                            factory.getMethod("getReflectionFactory").invoke(null),
                            type,
                            base.getConstructor(parameters));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    /// An object of a class that is no record, as its constructor with no arguments makes it, or else a blank one.
    public static Object spare(Class<?> type) {
        Constructor<?> constructor = constructorOf(type);
        return make(constructor == null ? blankConstructorOf(type) : constructor);
    }

    /// Calls a constructor.
    ///
    /// @throws IllegalArgumentException if the constructor throws an exception. An `Error` stays one.
    public static Object make(Constructor<?> constructor, @Nullable Object... arguments) {
        try {
            return constructor.newInstance(arguments);
        } catch (InvocationTargetException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw new IllegalArgumentException(
                    "the constructor of " + constructor.getName() + " threw " + e.getCause(), e);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    public static boolean isOptional(Class<?> type) {
        return !type.isPrimitive() && absent(type) != null;
    }

    /// What a field of this type is if nothing is stored for it.
    public static @Nullable Object absent(Class<?> type) {
        if (type.isPrimitive()) {
            return Array.get(Array.newInstance(type, 1), 0);
        }
        for (Object empty : EMPTIES) {
            if (empty.getClass() == type) {
                return empty;
            }
        }
        return null;
    }

    static @Nullable Object[] absentArguments(Constructor<?> constructor) {
        @Nullable Object[] arguments = new Object[constructor.getParameterCount()];
        Class<?>[] types = constructor.getParameterTypes();
        for (int i = 0; i < arguments.length; i++) {
            arguments[i] = absent(types[i]);
        }
        return arguments;
    }

    /// Whether `owner` can do without this field. A record can if its constructor is seen to take null for it, or if
    /// it is an `Optional` that the constructor does not look into.
    public static boolean mayLack(Class<?> owner, String field, Class<?> fieldType) {
        Constructor<?> constructor = owner.isRecord() ? constructorOf(owner) : null;
        if (fieldType.isPrimitive() || constructor == null) {
            return !fieldType.isPrimitive();
        }
        RecordComponent[] components = owner.getRecordComponents();
        @Nullable Object[] without = sampleArguments(constructor, 0);
        boolean isOnlyKept = false;
        for (int i = 0; i < components.length; i++) {
            if (components[i].getName().equals(field)) {
                without[i] = absent(fieldType);
                isOnlyKept = isOptional(fieldType) && ClassFiles.onlyKeeps(constructor, i);
            }
        }
        return attempt(constructor, without) != null || isOnlyKept;
    }

    private static @Nullable Object[] sampleArguments(Constructor<?> constructor, int depth) {
        @Nullable Object[] arguments = absentArguments(constructor);
        Class<?>[] types = constructor.getParameterTypes();
        for (int i = 0; i < arguments.length; i++) {
            Class<?> type = types[i];
            Class<?> boxed = arguments[i] == null ? type : arguments[i].getClass();
            Constructor<?> inner = type.isRecord() && depth < 2 ? constructorOf(type) : null;
            Stream<Object> samples = type.isEnum() ? Arrays.stream(type.getEnumConstants()) : SAMPLES.stream();
            Object sample = inner == null
                    ? samples.filter(boxed::isInstance).findFirst().orElse(null)
                    : attempt(inner, sampleArguments(inner, depth + 1));
            arguments[i] = sample == null ? arguments[i] : sample;
        }
        return arguments;
    }

    private static @Nullable Object attempt(Constructor<?> constructor, @Nullable Object[] arguments) {
        try {
            return make(constructor, arguments);
        } catch (IllegalArgumentException | AssertionError _) {
            return null;
        }
    }
}
