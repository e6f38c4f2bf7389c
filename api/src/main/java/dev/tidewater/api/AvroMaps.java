package dev.tidewater.api;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.IndexedRecord;
import org.apache.avro.specific.SpecificData;
import org.jspecify.annotations.Nullable;

/// Lets the maps of a value that has been read find a key by its text. Avro reads keys as `Utf8`, which equals no
/// `String`, so what a job had put under `"a"` would not be found there again.
final class AvroMaps {
    private enum ByText implements Comparator<Object> {
        ORDER;

        @Override
        public int compare(@Nullable Object one, @Nullable Object other) {
            if (one == null || other == null) {
                return Boolean.compare(one != null, other != null);
            }
            return one.toString().compareTo(other.toString());
        }
    }

    private AvroMaps() {}

    static boolean occurIn(Schema schema) {
        return AvroParts.of(schema).anyMatch(AvroMaps::hasUtf8Keys);
    }

    private static boolean hasUtf8Keys(Schema schema) {
        return schema.getType() == Schema.Type.MAP
                && !"String".equals(schema.getProp(GenericData.STRING_PROP))
                && schema.getProp(SpecificData.KEY_CLASS_PROP) == null;
    }

    /// Returns the same value, changed in place, unless it is such a map itself.
    static @Nullable Object byText(Schema schema, @Nullable Object value) {
        if (value instanceof IndexedRecord record) {
            for (Schema.Field field : record.getSchema().getFields()) {
                record.put(field.pos(), byText(field.schema(), record.get(field.pos())));
            }
        } else if (schema.isUnion()) {
            for (Schema branch : schema.getTypes()) {
                value = byText(branch, value);
            }
        } else if (schema.getType() == Schema.Type.ARRAY && value instanceof List) {
            Erasure.<List<@Nullable Object>>erase(value).replaceAll(each -> byText(schema.getElementType(), each));
        } else if (schema.getType() == Schema.Type.MAP && value instanceof Map) {
            Map<Object, @Nullable Object> map = Erasure.erase(value);
            map.replaceAll((_, each) -> byText(schema.getValueType(), each));
            if (hasUtf8Keys(schema)) {
                Map<Object, @Nullable Object> sorted = new TreeMap<>(ByText.ORDER);
                sorted.putAll(map);
                return sorted;
            }
        }
        return value;
    }
}
