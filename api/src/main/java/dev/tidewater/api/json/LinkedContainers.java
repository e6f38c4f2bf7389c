package dev.tidewater.api.json;

import com.fasterxml.jackson.databind.AbstractTypeResolver;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/// Reads sets and maps in the order of the JSON, where Jackson would pick that of their hashes.
final class LinkedContainers extends AbstractTypeResolver {
    private final Predicate<Class<?>> forKeys;

    /// @param forKeys picks the sets and maps by their elements' or keys' class
    LinkedContainers(Predicate<Class<?>> forKeys) {
        this.forKeys = forKeys;
    }

    @Override
    public @Nullable JavaType findTypeMapping(DeserializationConfig config, JavaType type) {
        Class<?> raw = type.getRawClass();
        if (type.isTypeOrSubTypeOf(Set.class) && raw.isAssignableFrom(HashSet.class)) {
            return narrowed(config, type, type.getContentType(), LinkedHashSet.class);
        }
        return raw == HashMap.class ? narrowed(config, type, type.getKeyType(), LinkedHashMap.class) : null;
    }

    private @Nullable JavaType narrowed(DeserializationConfig config, JavaType type, JavaType keys, Class<?> linked) {
        return forKeys.test(keys.getRawClass()) ? config.constructSpecializedType(type, linked) : null;
    }
}
