package dev.tidewater.api.json;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/// Makes modules that put a reader of their own around Jackson's. That of a module which is added later lies further
/// in.
final class Wrapping {
    private Wrapping() {}

    /// Jackson's reader of an object's properties, if that is what this one wraps.
    static @Nullable BeanDeserializerBase beanIn(JsonDeserializer<?> reader) {
        if (reader.getDelegatee() != null) {
            return beanIn(reader.getDelegatee());
        }
        return reader instanceof BeanDeserializerBase bean ? bean : null;
    }

    /// For objects and plain values, but not for enums, arrays, containers or optionals.
    static Module ofReaders(String name, BiFunction<JsonDeserializer<?>, BeanDescription, JsonDeserializer<?>> wrap) {
        return new SimpleModule(name).setDeserializerModifier(new BeanDeserializerModifier() {
            @Override
            public JsonDeserializer<?> modifyDeserializer(
                    DeserializationConfig config, BeanDescription type, JsonDeserializer<?> standard) {
                return wrap.apply(standard, type);
            }
        });
    }
}
