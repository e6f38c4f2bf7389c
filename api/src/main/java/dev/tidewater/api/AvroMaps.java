package dev.tidewater.api;

import dev.tidewater.api.fields.TextMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.IndexedRecord;
import org.apache.avro.specific.SpecificData;
import org.jspecify.annotations.Nullable;

/// Lets the maps of a value that has been read find a key by its text. Avro reads keys as `Utf8`, which equals no
/// `String`, so what a job had put under `"a"` would not be found there again.
final class AvroMaps {
    private AvroMaps() {}

    static boolean occurIn(Schema schema) {
        return AvroParts.of(schema).anyMatch(AvroMaps::hasTextKeys);
    }

    private static boolean hasTextKeys(Schema schema) {
        return schema.getType() == Schema.Type.MAP && schema.getProp(SpecificData.KEY_CLASS_PROP) == null;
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
            if (hasTextKeys(schema)) {
                return new TextMap(map);
            }
        }
        return value;
    }
}
