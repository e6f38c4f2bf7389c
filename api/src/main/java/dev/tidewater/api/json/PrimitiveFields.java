package dev.tidewater.api.json;

import com.fasterxml.jackson.databind.deser.CreatorProperty;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.util.ClassUtil;
import dev.tidewater.api.fields.Instances;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// The fields behind the primitive properties that Jackson sets on an object or a builder once it is made.
final class PrimitiveFields {
    private final Class<?> owner;
    private final List<Field> all;
    /// By the field or setter that Jackson uses. For a setter that refuses its probe, they are all that it assigns.
    private final Map<Member, List<Field>> behind = new HashMap<>();

    /// @param creator the constructor or factory that gets properties, if there is one. What it works out is left out.
    PrimitiveFields(Class<?> owner, Iterable<SettableBeanProperty> properties, @Nullable Executable creator) {
        this.owner = owner;
        all = ClassUtil.findSuperClasses(owner, Object.class, true).stream()
                .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
                .filter(field -> field.getType().isPrimitive() && !Modifier.isStatic(field.getModifiers()))
                .filter(Field::trySetAccessible)
                .toList();
        List<SettableBeanProperty> unnamed = new ArrayList<>();
        List<Field> unclaimed = new ArrayList<>(all);
        for (SettableBeanProperty property : properties) {
            if (property.getType().isPrimitive() && property.getMember() != null) {
                Optional<Field> named = all.stream()
                        .filter(field -> isNamedFor(field, property))
                        .findFirst();
                named.ifPresent(unclaimed::remove);
                if (property instanceof CreatorProperty) {
                    continue;
                }
                if (named.isEmpty()) {
                    unnamed.add(property);
                } else if (!worksOut(creator, named.get())) {
                    behind.put(property.getMember().getMember(), List.of(named.get()));
                }
            }
        }
        List<SettableBeanProperty> hidden = new ArrayList<>();
        for (SettableBeanProperty setter : unnamed) {
            if (!trace(setter, unclaimed)) {
                hidden.add(setter);
            }
        }
        behind.values().forEach(unclaimed::removeAll);
        for (SettableBeanProperty setter : hidden) {
            if (setter.getMember().getMember() instanceof Executable code) {
                boolean isFlag = setter.getType().hasRawClass(boolean.class);
                Set<String> assigned = Assignments.of(code, owner);
                behind.put(
                        code,
                        unclaimed.stream()
                                .filter(field -> assigned.contains(field.getName()))
                                .filter(field -> (field.getType() == boolean.class) == isFlag)
                                .toList());
            }
        }
    }

    private boolean worksOut(@Nullable Executable creator, Field field) {
        return creator != null
                && (Modifier.isFinal(field.getModifiers())
                        || Assignments.of(creator, owner).contains(field.getName()));
    }

    private static boolean isNamedFor(Field field, SettableBeanProperty property) {
        Member member = property.getMember().getMember();
        String name = property instanceof CreatorProperty ? property.getName() : member.getName();
        return member instanceof Field
                ? member.equals(field)
                : name.replaceFirst("^(set|with)(?=\\p{Lu})", "").equalsIgnoreCase(field.getName());
    }

    /// Calls a setter on a spare object. One that changes no field of its own is another way to give some other
    /// property, and one that changes several notes that it was called. Returns false if the setter throws.
    private boolean trace(SettableBeanProperty setter, List<Field> unclaimed) {
        Member member = setter.getMember().getMember();
        try {
            Object spare = Instances.spare(owner);
            for (Field field : unclaimed) {
                field.set(spare, ClassUtil.defaultValue(field.getType()));
            }
            setter.set(spare, oneOf(setter.getType().getRawClass()));
            List<Field> changed =
                    unclaimed.stream().filter(field -> !isZero(field, spare)).toList();
            if (changed.size() == 1) {
                behind.put(member, changed);
            }
            return true;
        } catch (IOException | IllegalAccessException | RuntimeException | AssertionError _) {
            return false;
        }
    }

    private static Object oneOf(Class<?> primitive) {
        if (primitive == boolean.class || primitive == char.class) {
            return primitive == char.class ? (Object) '1' : (Object) true;
        }
        Object array = Array.newInstance(primitive, 1);
        Array.setByte(array, 0, (byte) 1);
        return Array.get(array, 0);
    }

    boolean isEmpty() {
        return behind.isEmpty();
    }

    boolean has(SettableBeanProperty property) {
        return property.getMember() != null
                && behind.containsKey(property.getMember().getMember());
    }

    /// Whether a property is known to be other than 0 in an object on which it was never set.
    boolean hasDefault(SettableBeanProperty property, Object holder) {
        return behind.getOrDefault(property.getMember().getMember(), List.of()).stream()
                .noneMatch(field -> isZero(field, holder));
    }

    private static boolean isZero(Field field, Object holder) {
        try {
            return field.get(holder).equals(ClassUtil.defaultValue(field.getType()));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
