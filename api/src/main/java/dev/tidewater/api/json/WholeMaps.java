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
import java.io.IOException;
import java.util.Comparator;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Writes every entry of a map. Jackson sorts them in a `TreeMap`, which keeps one of the keys that compare as equal,
/// such as 2.5 and 2.50.
final class WholeMaps extends MapSerializer {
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
    @SuppressWarnings({"unchecked", "rawtypes"})
    protected Map<?, ?> _orderEntries(Map<?, ?> map, JsonGenerator json, SerializerProvider provider)
            throws IOException {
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
