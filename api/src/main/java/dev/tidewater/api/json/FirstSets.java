package dev.tidewater.api.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/// Sets in the first edition. All are written sorted. They are read in the order of their hashes, as a replay must find
/// them, unless those hashes differ between processes and so gave no order to keep.
final class FirstSets extends SimpleModule {
    private final Supplier<ObjectMapper> mapper;

    /// @param mapper writes the elements
    FirstSets(Supplier<ObjectMapper> mapper) {
        this.mapper = mapper;
    }

    @Override
    @SuppressWarnings({"unchecked", "rawtypes"})
    public void setupModule(SetupContext context) {
        addSerializer((Class) Set.class, new Sorted());
        super.setupModule(context);
        context.addAbstractTypeResolver(new LinkedContainers(FirstSets::hashesByIdentity));
    }

    static boolean hashesByIdentity(Class<?> type) {
        return hashesByIdentity(type, new HashSet<>());
    }

    private static boolean hashesByIdentity(Class<?> type, Set<Class<?>> seen) {
        if (type.isEnum() || type.isArray()) {
            return true;
        }
        if (!type.isRecord() || !seen.add(type)) {
            return false;
        }
        for (Field field : type.getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers()) && hashesByIdentity(field.getType(), seen)) {
                return hasDefaultHash(type);
            }
        }
        return false;
    }

    /// The compiler makes a record's own `hashCode` final.
    private static boolean hasDefaultHash(Class<?> record) {
        try {
            return Modifier.isFinal(record.getMethod("hashCode").getModifiers());
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException(e);
        }
    }

    private final class Sorted extends JsonSerializer<Set<?>> {
        @Override
        public void serialize(Set<?> set, JsonGenerator json, SerializerProvider provider) throws IOException {
            List<String> elements = new ArrayList<>();
            for (Object element : set) {
                elements.add(mapper.get().writeValueAsString(element));
            }
            elements.sort(Comparator.naturalOrder());
            json.writeRawValue("[" + String.join(",", elements) + "]");
        }
    }
}
