package dev.tidewater.api.fields;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.tidewater.internal.graph.Rules;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Picks the storer for each type that one class is made of.
final class Storers {
    static final String USE_MAPPED = "or convert it with Codecs.mapped";

    final TypeFactory types = TypeFactory.createDefaultInstance();
    private final Map<String, Slot> slots = new HashMap<>();

    /// The field whose type is being gone through.
    private @Nullable Field field;

    /// Whether it writes by the fourth [Rules] or later ones.
    final boolean isExact;

    /// Whether it writes a container with no order as one that was filled in sorted order. That is only to compare.
    final boolean isBlind;

    final int rules;

    Storers(int rules, boolean isBlind) {
        this.rules = rules;
        this.isExact = rules >= Rules.FOURTH;
        this.isBlind = isBlind;
    }

    Slot slotFor(Class<?> type) {
        return slotFor(types.constructType(type));
    }

    Slot slotFor(Field holder, JavaType type) {
        Field outer = field;
        field = holder;
        Slot slot = slotFor(type);
        field = outer;
        return slot;
    }

    Slot slotFor(JavaType type) {
        String name = type.toCanonical();
        Slot slot = slots.get(name);
        if (slot == null) {
            slot = new Slot();
            slots.put(name, slot);
            Storer storer = storerFor(type);
            slot.fill(storer instanceof Unstorable refusal && field != null ? refusal.in(field) : storer);
        }
        return slot;
    }

    private Storer storerFor(JavaType type) {
        Class<?> raw = type.getRawClass();
        Scalar scalar = Scalar.of(raw);
        if (scalar != null) {
            return isExact ? scalar.exact() : scalar;
        } else if (raw.isEnum()) {
            return new EnumStorer(raw);
        } else if (raw.isArray() && raw.getComponentType().isPrimitive()) {
            return new PrimitiveArrayStorer(raw.getComponentType());
        } else if (raw.isArray()) {
            return new ArrayStorer(raw.getComponentType(), slotFor(type.getContentType()));
        } else if (raw == Optional.class) {
            return new OptionalStorer(slotFor(type.containedTypeOrUnknown(0)));
        } else if (raw == Map.Entry.class) {
            return new EntryStorer(slotFor(type.containedTypeOrUnknown(0)), slotFor(type.containedTypeOrUnknown(1)));
        } else if (JsonNode.class.isAssignableFrom(raw)) {
            return new TreeStorer(raw, slotFor(Object.class));
        } else if (List.of(Object.class, Number.class, CharSequence.class).contains(raw)) {
            return new AnyStorer(raw, slotFor(Collection.class), slotFor(Map.class), isExact);
        } else if (type.isContainerType()) {
            return ContainerStorer.of(type, this);
        } else if (isOfJdk(raw)) {
            return new Unstorable(raw, "use a class of your own, text, a number or java.time, " + USE_MAPPED);
        } else if (raw.getTypeParameters().length > 0 && type.getBindings().isEmpty()) {
            return new Unstorable(
                    raw,
                    "its type arguments are unknown. Put it in a record that gives them, such as record Held(%s<Item> value)"
                            .formatted(raw.getSimpleName()));
        }
        return CaseStorer.of(type, this);
    }

    static boolean isOfJdk(Class<?> type) {
        return type.getModule().isNamed() && type.getModule().getName().startsWith("java.");
    }

    /// The class itself, or its nearest superclass, that is the JDK's.
    static Class<?> jdkBaseOf(Class<?> type) {
        return isOfJdk(type) ? type : jdkBaseOf(type.getSuperclass());
    }

    /// What a field or constant is stored as. Giving the old name in `@JsonProperty` lets a new version rename it.
    static String nameOf(Field field) {
        JsonProperty property = field.getAnnotation(JsonProperty.class);
        return property == null || property.value().isEmpty() ? field.getName() : property.value();
    }

    static IllegalArgumentException notDeclared(Object value, Class<?> declared) {
        return new IllegalArgumentException(
                "%s cannot be stored as %s, since it would not come back as it is: declare its own class, or a sealed type"
                        .formatted(
                                value.getClass().isHidden()
                                        ? "lambda"
                                        : value.getClass().getName(),
                                declared.getSimpleName()));
    }

    static <T> T known(Map<String, T> byName, String name) {
        T found = byName.get(name);
        if (found == null) {
            throw new IllegalArgumentException("the stored value has '" + name + "', which its class lacks");
        }
        return found;
    }
}
