package dev.tidewater.api.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Message;
import dev.tidewater.api.Nesting;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericEnumSymbol;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.IndexedRecord;
import org.jspecify.annotations.Nullable;

/// Shows any stored value to an operator. It goes by fields, as state does, so a class needs no getter and no
/// `toString`. Bytes are hexadecimal. Nothing reads this JSON back.
public final class ShownJson {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    private ShownJson() {}

    /// Shows a job's value. Its loader may have copies of Avro and Protobuf, and then of this class too.
    public static String inJob(ClassLoader loader, Object value) {
        try {
            return (String) Class.forName(ShownJson.class.getName(), true, loader)
                    .getMethod("of", Object.class)
                    .invoke(null, value);
        } catch (InvocationTargetException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            throw new IllegalArgumentException(String.valueOf(e.getCause()), e);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(e.getMessage(), e);
        }
    }

    /// Throws [IllegalArgumentException] if the value contains itself.
    public static String of(Object value) {
        return of(value, 0).toString();
    }

    private static JsonNode of(@Nullable Object value, int depth) {
        return switch (value) {
            case null -> NODES.nullNode();
            case JsonNode tree -> tree;
            case Boolean flag -> NODES.booleanNode(flag);
            case Float real -> NODES.numberNode(real);
            case Double real -> NODES.numberNode(real);
            case BigDecimal decimal -> NODES.numberNode(decimal);
            case BigInteger whole -> NODES.numberNode(whole);
            case Long _, Integer _, Short _, Byte _ -> NODES.numberNode(((Number) value).longValue());
            case CharSequence _, GenericEnumSymbol<?> _ -> NODES.textNode(value.toString());
            case Enum<?> constant -> NODES.textNode(constant.name());
            case EnumValueDescriptor constant -> NODES.textNode(constant.getName());
            case byte[] bytes -> NODES.textNode(HexFormat.of().formatHex(bytes));
            case ByteString bytes -> of(bytes.toByteArray(), depth);
            case ByteBuffer bytes -> of(ByteString.copyFrom(bytes.duplicate()), depth);
            case GenericFixed fixed -> of(fixed.bytes(), depth);
            case Optional<?> maybe -> of(maybe.orElse(null), depth);
            case Collection<?> all -> arrayOf(all, Nesting.inside(depth));
            default ->
                value.getClass().isArray()
                        ? of(
                                IntStream.range(0, Array.getLength(value))
                                        .mapToObj(i -> Array.get(value, i))
                                        .toList(),
                                depth)
                        : objectOf(value, Nesting.inside(depth));
        };
    }

    private static JsonNode arrayOf(Collection<?> elements, int depth) {
        ArrayNode array = NODES.arrayNode();
        elements.forEach(element -> array.add(of(element, depth)));
        return array;
    }

    private static JsonNode objectOf(Object value, int depth) {
        ObjectNode object = NODES.objectNode();
        switch (value) {
            case Map<?, ?> map ->
                map.forEach((key, part) -> {
                    JsonNode name = of(key, depth);
                    object.set(name.isTextual() ? name.textValue() : name.toString(), of(part, depth));
                });
            case Map.Entry<?, ?> entry -> {
                object.set("key", of(entry.getKey(), depth));
                object.set("value", of(entry.getValue(), depth));
            }
            case IndexedRecord record ->
                record.getSchema()
                        .getFields()
                        .forEach(field -> object.set(field.name(), of(record.get(field.pos()), depth)));
            case Message message ->
                message.getAllFields().forEach((field, part) -> object.set(field.getName(), of(part, depth)));
            default -> {
                if (value.getClass().getModule().isNamed()) {
                    return NODES.textNode(value.toString()); // Such as a time, whose fields the JDK keeps to itself.
                }
                addFields(value, value.getClass(), object, depth);
            }
        }
        return object;
    }

    private static void addFields(Object value, Class<?> owner, ObjectNode into, int depth) {
        if (owner.getModule().isNamed()) {
            return;
        }
        addFields(value, owner.getSuperclass(), into, depth);
        for (Field field : owner.getDeclaredFields()) {
            if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0 && !field.isSynthetic()) {
                field.setAccessible(true);
                try {
                    into.set(field.getName(), of(field.get(value), depth));
                } catch (IllegalAccessException e) {
                    throw new IllegalStateException(e);
                }
            }
        }
    }
}
