package dev.tidewater.api.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.std.MapSerializer;
import com.fasterxml.jackson.databind.type.MapType;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Writes every entry of a map. Jackson sorts them in a `TreeMap`, which keeps one of the keys that compare as equal,
/// such as 2.5 and 2.50.
final class WholeMaps extends MapSerializer {
    /// An attribute for a writer that looks at the names of keys: it sorts by them where the keys have no order, and
    /// refuses names that do not tell the keys apart.
    static final Object BY_NAMES = new Object();

    static Module module() {
        return new SimpleModule("whole maps").setSerializerModifier(new BeanSerializerModifier() {
            @Override
            public JsonSerializer<?> modifyMapSerializer(
                    SerializationConfig config, MapType type, BeanDescription description, JsonSerializer<?> standard) {
                return standard instanceof MapSerializer map ? new WholeMaps(map, null, false) : standard;
            }
        });
    }

    private WholeMaps(MapSerializer from, @Nullable Object filter, boolean isSorted) {
        super(from, filter, isSorted);
    }

    private WholeMaps(MapSerializer from, TypeSerializer types, Object leftOut, boolean leavesOutNulls) {
        super(from, types, leftOut, leavesOutNulls);
    }

    private WholeMaps(
            MapSerializer from,
            BeanProperty property,
            JsonSerializer<?> keys,
            JsonSerializer<?> values,
            Set<String> ignored,
            Set<String> included) {
        super(from, property, keys, values, ignored, included);
    }

    @Override
    public MapSerializer withResolved(
            BeanProperty property,
            JsonSerializer<?> keys,
            JsonSerializer<?> values,
            Set<String> ignored,
            Set<String> included,
            boolean isSorted) {
        return new WholeMaps(new WholeMaps(this, property, keys, values, ignored, included), _filterId, isSorted);
    }

    @Override
    public MapSerializer withFilterId(Object filter) {
        return new WholeMaps(this, filter, _sortKeys);
    }

    @Override
    public MapSerializer withContentInclusion(Object leftOut, boolean leavesOutNulls) {
        return new WholeMaps(this, _valueTypeSerializer, leftOut, leavesOutNulls);
    }

    @Override
    public MapSerializer _withValueTypeSerializer(TypeSerializer types) {
        return new WholeMaps(this, types, _suppressableValue, _suppressNulls);
    }

    @Override
    protected Map<?, ?> _orderEntries(Map<?, ?> map, JsonGenerator json, SerializerProvider provider)
            throws IOException {
        if (provider.getAttribute(BY_NAMES) == null || hasPlainKeys(map)) {
            return byKeys(map, json, provider);
        }
        Map<?, ?> byNames = byNames(map, provider);
        try {
            return map instanceof SortedMap || map.keySet().stream().allMatch(Comparable.class::isInstance)
                    ? byKeys(map, json, provider)
                    : byNames;
        } catch (ClassCastException _) {
            return byNames; // Its keys are of several kinds.
        }
    }

    /// Whether all are text, or integers or constants of one kind. Jackson itself refuses a null among them.
    private static boolean hasPlainKeys(Map<?, ?> map) {
        Class<?> kind = null;
        boolean arePlain = true;
        for (Object key : map.keySet()) {
            if (key == null) {
                return true;
            }
            arePlain &= (kind == null || key.getClass() == kind)
                    && (key instanceof String || key instanceof Long || key instanceof Integer || key instanceof Enum);
            kind = key.getClass();
        }
        return arePlain;
    }

    private Map<?, ?> byNames(Map<?, ?> map, SerializerProvider provider) throws IOException {
        Map<String, Map.Entry<?, ?>> named = new TreeMap<>();
        for (Map.Entry<?, ?> entry : map.entrySet()) {
            String name = nameOf(entry.getKey(), provider);
            Class<?> type = entry.getKey().getClass();
            if (name.startsWith(type.getName() + "@")) {
                provider.reportMappingProblem("a map's key has no text: give its class a toString or a @JsonValue");
            }
            named.put(name, entry);
        }
        Map<Object, Object> sorted = new LinkedHashMap<>();
        named.values().forEach(entry -> sorted.put(entry.getKey(), entry.getValue()));
        if (sorted.size() != map.size()) {
            provider.reportMappingProblem("two keys of a map differ, but print as equal");
        }
        return sorted;
    }

    private String nameOf(Object key, SerializerProvider provider) throws IOException {
        try (TokenBuffer object = provider.bufferForValueConversion()) {
            object.writeStartObject();
            _keySerializer.serialize(key, object, provider);
            return object.asParserOnFirstToken().nextFieldName();
        }
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    private Map<?, ?> byKeys(Map<?, ?> map, JsonGenerator json, SerializerProvider provider) throws IOException {
        Map<?, ?> sorted = super._orderEntries(map, json, provider);
        if (sorted.size() == map.size()) {
            return sorted;
        }
        Comparator<Object> natural = (one, other) -> ((Comparable) one).compareTo(other);
        Map<Object, Object> whole = new TreeMap<>(natural.thenComparing(Object::toString));
        whole.putAll(map);
        if (whole.size() != map.size()) {
            provider.reportMappingProblem("two keys of a map differ, but compare and print as equal");
        }
        return whole;
    }
}
