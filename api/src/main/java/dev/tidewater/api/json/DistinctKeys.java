package dev.tidewater.api.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/// Refuses a map with two names for one key, such as 7 and 007, of which Jackson would keep the later value.
final class DistinctKeys extends DelegatingDeserializer {
    private final JavaType keyType;

    private DistinctKeys(JsonDeserializer<?> standard, JavaType keyType) {
        super(standard);
        this.keyType = keyType;
    }

    /// Names that are text are compared by the parser, and a job's own reader of keys knows what it wants.
    static JsonDeserializer<?> around(JsonDeserializer<?> standard, JavaType keyType) {
        boolean isConverted = !keyType.isTypeOrSuperTypeOf(String.class) && keyType.getValueHandler() == null;
        return isConverted ? new DistinctKeys(standard, keyType) : standard;
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
        return new DistinctKeys(standard, keyType);
    }

    @Override
    public Object deserialize(JsonParser json, DeserializationContext context) throws IOException {
        if (!json.hasToken(JsonToken.START_OBJECT)) {
            return super.deserialize(json, context);
        }
        KeyDeserializer keys = context.findKeyDeserializer(keyType, null);
        Map<Object, String> names = new HashMap<>();
        TokenBuffer copy = context.bufferForInputBuffering(json);
        copy.writeStartObject();
        while (json.nextToken() == JsonToken.FIELD_NAME) {
            String earlier = names.put(keyOf(json.currentName(), keys, context), json.currentName());
            if (earlier != null) {
                context.reportInputMismatch(this, "%s and %s are the same key", earlier, json.currentName());
            }
            copy.copyCurrentStructure(json);
        }
        copy.writeEndObject();
        return super.deserialize(copy.asParserOnFirstToken(), context);
    }

    /// A name that is no key is the map's own matter, since it may be one to ignore.
    private static Object keyOf(String name, KeyDeserializer keys, DeserializationContext context) throws IOException {
        try {
            return keys.deserializeKey(name, context);
        } catch (JsonMappingException _) {
            return name;
        }
    }
}
