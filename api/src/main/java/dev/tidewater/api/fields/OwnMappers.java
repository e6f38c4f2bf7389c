package dev.tidewater.api.fields;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.util.function.Supplier;

/// Gives each class a mapper of its own. A mapper remembers the classes that it has met, so a shared one would keep
/// every version of a job in memory, with its static fields.
public final class OwnMappers extends ClassValue<ObjectMapper> {
    private final Supplier<JsonMapper.Builder> settings;

    /// @param settings must begin with [#builder]
    public OwnMappers(Supplier<JsonMapper.Builder> settings) {
        this.settings = settings;
    }

    /// Replaces the caches that Jackson's mappers otherwise share.
    public static JsonMapper.Builder builder(JsonMapper mapper) {
        return new JsonMapper.Builder(mapper)
                .typeFactory(TypeFactory.createDefaultInstance())
                .annotationIntrospector(new JacksonAnnotationIntrospector());
    }

    /// One that has met no class yet.
    public ObjectMapper fresh() {
        return settings.get().build();
    }

    @Override
    protected ObjectMapper computeValue(Class<?> type) {
        return fresh();
    }
}
