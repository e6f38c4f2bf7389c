package dev.tidewater.internal.sharing;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.fields.Instances;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The fields that a class has beyond the JDK's. A record is remade by its constructor, and any other without one.
final class OwnFields implements Anatomy {
    private final Class<?> type;
    private final Field[] fields;

    /// Found when it is first needed, since few values are ever remade.
    private volatile @Nullable Constructor<?> constructor;

    private OwnFields(Class<?> type, List<Field> fields) {
        this.type = type;
        this.fields = fields.toArray(Field[]::new);
    }

    /// Null if the jar lacks a field's class, which the job may never need.
    static @Nullable OwnFields of(Class<?> type) {
        List<Field> fields = new ArrayList<>();
        try {
            if (type.isRecord()) {
                for (RecordComponent component : type.getRecordComponents()) {
                    fields.add(type.getDeclaredField(component.getName()));
                }
            } else {
                for (Class<?> owner = type; !Anatomies.isOfJdk(owner); owner = requireNonNull(owner.getSuperclass())) {
                    fields.addAll(List.of(owner.getDeclaredFields()));
                }
            }
        } catch (NoSuchFieldException | NoClassDefFoundError _) {
            return null;
        }
        fields.removeIf(field -> Modifier.isStatic(field.getModifiers()));
        fields.forEach(field -> field.setAccessible(true));
        return new OwnFields(type, fields);
    }

    int count() {
        return fields.length;
    }

    @Override
    public long sizeOf(Object object) {
        return fields.length;
    }

    Stream<Field> all() {
        return Arrays.stream(fields);
    }

    boolean areFinal() {
        return all().allMatch(field -> Modifier.isFinal(field.getModifiers()));
    }

    boolean cannotChange() {
        return areFinal() && all().map(Field::getType).allMatch(held -> held.isPrimitive() || held == String.class);
    }

    @Override
    public @Nullable Object[] partsOf(Object object) {
        @Nullable Object[] parts = new Object[fields.length];
        for (int i = 0; i < parts.length; i++) {
            parts[i] = read(fields[i], object);
        }
        return parts;
    }

    /// Takes an object of the field's class, and gives the field. For null it gives null.
    static MethodHandle getterOf(Field field) {
        MethodType type = MethodType.genericMethodType(1);
        try {
            MethodHandles.Lookup lookup = MethodHandles.lookup();
            return MethodHandles.guardWithTest(
                    lookup.findStatic(Objects.class, "nonNull", type.changeReturnType(boolean.class)),
                    lookup.unreflectGetter(field).asType(type),
                    MethodHandles.empty(type));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot read " + field, e);
        }
    }

    private static @Nullable Object read(Field field, Object object) {
        try {
            return field.get(object);
        } catch (IllegalAccessException e) {
            throw new AssertionError(e);
        }
    }

    @Override
    public boolean hasChanged(Object object, @Nullable Object[] before) {
        return !type.isRecord() && Anatomy.super.hasChanged(object, before);
    }

    @Override
    public @Nullable Object shellFor(Object original) throws InstantiationException {
        if (type.isHidden()) {
            throw new InstantiationException("a lambda");
        }
        return type.isRecord() ? null : Instances.make(constructor());
    }

    private Constructor<?> constructor() {
        Constructor<?> found = constructor;
        if (found == null) {
            found = type.isRecord()
                    ? requireNonNull(Instances.constructorOf(type))
                    : Instances.blankConstructorOf(type);
            constructor = found;
        }
        return found;
    }

    @Override
    public Object finish(Object shell, @Nullable Object[] parts) throws IllegalAccessException {
        if (!type.isRecord()) {
            for (int i = 0; i < fields.length; i++) {
                fields[i].set(shell, parts[i]);
            }
            return shell;
        }
        Object made = Instances.make(constructor(), parts);
        if (!Arrays.deepEquals(parts, partsOf(made))) {
            throw new IllegalArgumentException("the constructor of " + type.getName() + " changes its values");
        }
        return made;
    }
}
