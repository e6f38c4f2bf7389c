package dev.tidewater.api.fields;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import dev.tidewater.api.Default;
import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/// Makes the values that [Default] declares.
public final class Defaults {
    private static final OwnMappers JSON = new OwnMappers(() -> OwnMappers.builder(new JsonMapper())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .addModule(new Jdk8Module()));

    private Defaults() {}

    /// A fresh one each time, since the job may change it.
    public static @Nullable Object valueOf(Field field, JavaType type) {
        String text = field.getAnnotation(Default.class).value();
        ObjectMapper json = JSON.get(field.getDeclaringClass());
        try {
            return type.isEnumType() || type.hasRawClass(String.class)
                    ? json.convertValue(text, type)
                    : json.readValue(text, type);
        } catch (JsonProcessingException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "the @Default of field '%s' does not read as %s: %s"
                            .formatted(field.getName(), field.getType().getSimpleName(), text),
                    e);
        }
    }
}
