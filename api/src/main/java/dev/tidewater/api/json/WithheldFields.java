package dev.tidewater.api.json;

import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.tidewater.internal.graph.HiddenFields;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;

/// Reports the properties that a job from before 0.6.0 leaves out, since it writes a value by its declared class.
final class WithheldFields {
    private final ObjectMapper mapper;
    private final Class<?> declared;
    private final String advice;
    private final Set<String> met = ConcurrentHashMap.newKeySet();

    WithheldFields(ObjectMapper mapper, Class<?> declared, boolean mayBeKey) {
        this.mapper = mapper;
        this.declared = declared;
        advice = mayBeKey
                ? "That stays so inside the job's own codec, whose bytes may be keys"
                : "The job's next `upgrade` will publish them, so give each secret @JsonIgnore";
    }

    void note(Class<?> subclass) {
        // Jackson has always written an `Object` by its own class.
        if (declared == Object.class || !met.add(subclass.getName())) {
            return;
        }
        Set<String> left = propertiesOf(subclass);
        left.removeAll(propertiesOf(declared));
        if (!left.isEmpty()) {
            HiddenFields.note(
                    subclass,
                    "a %s is written as a %s, without %s, as before 0.6.0. %s"
                            .formatted(subclass.getName(), declared.getName(), left, advice));
        }
    }

    private Set<String> propertiesOf(Class<?> type) {
        Set<String> names = new TreeSet<>();
        try {
            mapper.getSerializerProviderInstance()
                    .findValueSerializer(type)
                    .properties()
                    .forEachRemaining(property -> names.add(property.getName()));
        } catch (JsonMappingException e) {
            names.add("those that Jackson cannot write: " + JsonReasons.of(e));
        }
        return names;
    }
}
