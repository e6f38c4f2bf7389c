package dev.tidewater.api.json;

import com.fasterxml.jackson.databind.deser.CreatorProperty;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.util.ClassUtil;
import dev.tidewater.api.fields.Instances;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/// The fields behind the primitive properties that Jackson sets on an object or a builder once it is made.
final class PrimitiveFields {
    private final Class<?> owner;
    private final List<Field> all;
    /// By the field or setter that Jackson uses. Empty if the setter hides what it does.
    private final Map<Member, Optional<Field>> behind = new HashMap<>();

    /// @param hasCreator whether a constructor gets properties, and so may work out the final fields
    PrimitiveFields(Class<?> owner, Iterable<SettableBeanProperty> properties, boolean hasCreator) {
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
                } else if (!hasCreator || !Modifier.isFinal(named.get().getModifiers())) {
                    behind.put(property.getMember().getMember(), named);
                }
            }
        }
        unnamed.forEach(property -> trace(property, unclaimed));
    }

    private static boolean isNamedFor(Field field, SettableBeanProperty property) {
        Member member = property.getMember().getMember();
        String name = property instanceof CreatorProperty ? property.getName() : member.getName();
        return member instanceof Field
                ? member.equals(field)
                : name.replaceFirst("^(set|with)(?=\\p{Lu})", "").equalsIgnoreCase(field.getName());
    }

    /// Calls a setter on a spare object. One that changes no field of its own is another way to give some other
    /// property, and one that changes several notes that it was called.
    private void trace(SettableBeanProperty setter, List<Field> unclaimed) {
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
                behind.put(member, Optional.of(changed.getFirst()));
            }
        } catch (IOException | IllegalAccessException | RuntimeException | AssertionError _) {
            behind.put(member, Optional.empty());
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
        return behind.getOrDefault(property.getMember().getMember(), Optional.empty())
                .filter(field -> !isZero(field, holder))
                .isPresent();
    }

    private static boolean isZero(Field field, Object holder) {
        try {
            return field.get(holder).equals(ClassUtil.defaultValue(field.getType()));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
