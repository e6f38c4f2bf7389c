package dev.tidewater.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;

/// JSON whose bytes depend on the value alone. The type lists the properties, so a class may be renamed, but not
/// reshaped, under stored state.
final class JsonCodec<T> implements Codec<T> {
    private static final ObjectMapper MAPPER = JsonMapper.builder()
            .enable(MapperFeature.SORT_PROPERTIES_ALPHABETICALLY)
            .disable(MapperFeature.SORT_CREATOR_PROPERTIES_FIRST)
            .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
            .enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .addModule(new SimpleModule().addSerializer(Flow.<Class<Set<?>>>erase(Set.class), new SortedSets()))
            .build();

    private final String type;
    private final ObjectReader reader;
    private final ObjectWriter writer;

    JsonCodec(Class<T> valueClass) {
        type = "json<" + shapeOf(MAPPER.constructType(valueClass), new HashSet<>()) + ">";
        reader = MAPPER.readerFor(valueClass);
        writer = MAPPER.writerFor(valueClass);
    }

    private static String shapeOf(JavaType type, Set<JavaType> enclosing) {
        if (type.isMapLikeType()) {
            return "map<" + shapeOf(type.getKeyType(), enclosing) + ", " + shapeOf(type.getContentType(), enclosing)
                    + ">";
        }
        if (type.isContainerType()) {
            return "[" + shapeOf(type.getContentType(), enclosing) + "]";
        }
        Class<?> raw = type.getRawClass();
        if (raw.getPackageName().startsWith("java.")
                || type.isEnumType()
                || type.isAbstract()
                || !enclosing.add(type)) {
            return raw.getSimpleName();
        }
        StringJoiner properties = new StringJoiner(", ", "{", "}");
        MAPPER.getSerializationConfig().introspect(type).findProperties().stream()
                .sorted(Comparator.comparing(BeanPropertyDefinition::getName))
                .forEach(each -> properties.add(each.getName() + ": " + shapeOf(each.getPrimaryType(), enclosing)));
        enclosing.remove(type);
        return properties.toString();
    }

    @Override
    public String type() {
        return type;
    }

    @Override
    public void encode(T value, ByteWriter out) {
        try {
            out.putBytes(writer.writeValueAsBytes(value));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        T value;
        try {
            value = reader.readValue(bytes, offset, length);
        } catch (IOException e) {
            throw new IllegalArgumentException("not the expected JSON: " + e.getMessage(), e);
        }
        if (value == null) {
            throw new IllegalArgumentException("the JSON value is null");
        }
        return value;
    }

    /// `Set.of` has a different order in each process, so a replay elsewhere would give other bytes.
    private static final class SortedSets extends JsonSerializer<Set<?>> {
        @Override
        public void serialize(Set<?> set, JsonGenerator json, SerializerProvider provider) throws IOException {
            List<String> elements = new ArrayList<>();
            for (Object element : set) {
                elements.add(MAPPER.writeValueAsString(element));
            }
            elements.sort(Comparator.naturalOrder());
            json.writeRawValue("[" + String.join(",", elements) + "]");
        }
    }
}
