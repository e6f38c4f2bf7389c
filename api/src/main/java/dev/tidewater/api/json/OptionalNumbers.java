package dev.tidewater.api.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.type.ReferenceType;
import dev.tidewater.api.fields.Instances;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;

/// Reads what an `OptionalDouble`, `OptionalLong` or `OptionalInt` holds as exactly as a bare number.
final class OptionalNumbers extends DelegatingDeserializer {
    private OptionalNumbers(JsonDeserializer<?> standard) {
        super(standard);
    }

    static Module module() {
        return new SimpleModule("optional numbers").setDeserializerModifier(new BeanDeserializerModifier() {
            @Override
            public JsonDeserializer<?> modifyReferenceDeserializer(
                    DeserializationConfig config,
                    ReferenceType type,
                    BeanDescription description,
                    JsonDeserializer<?> standard) {
                return Instances.isOptional(type.getRawClass()) && !type.hasRawClass(Optional.class)
                        ? new OptionalNumbers(standard)
                        : standard;
            }
        });
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> standard) {
        return new OptionalNumbers(standard);
    }

    @Override
    public Object deserialize(JsonParser json, DeserializationContext context) throws IOException {
        if (handledType() == OptionalDouble.class) {
            return OptionalDouble.of(context.readValue(json, Double.class));
        }
        return handledType() == OptionalLong.class
                ? OptionalLong.of(context.readValue(json, Long.class))
                : OptionalInt.of(context.readValue(json, Integer.class));
    }
}
