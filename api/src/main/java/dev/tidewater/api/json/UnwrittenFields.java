package dev.tidewater.api.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.std.NullSerializer;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.type.CollectionType;
import com.fasterxml.jackson.databind.type.MapType;
import com.fasterxml.jackson.databind.util.Converter;
import com.fasterxml.jackson.databind.util.NameTransformer;
import com.fasterxml.jackson.databind.util.SimpleBeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.StdConverter;
import dev.tidewater.api.fields.Fields;
import dev.tidewater.api.fields.Instances;
import dev.tidewater.internal.graph.HiddenFields;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/// Refuses to write a value with [UnseenFields], unless its job tolerates [HiddenFields]. It never writes such a field,
/// which the class may hide on purpose.
final class UnwrittenFields extends BeanSerializerModifier {
    private UnwrittenFields() {}

    static Module module() {
        return new SimpleModule("unwritten fields").setSerializerModifier(new UnwrittenFields());
    }

    private static final class Loss {
        private final Class<?> type;
        private final String flaw;
        private volatile boolean isNoted;

        Loss(List<AnnotatedField> fields, JavaType type) {
            this.type = type.getRawClass();
            flaw = JsonFlaws.dropping(fields, type);
        }

        void refuseOrNote() {
            if (!isNoted) {
                if (!HiddenFields.areToleratedIn(type)) {
                    throw new IllegalArgumentException(flaw);
                }
                HiddenFields.note(type, flaw);
                isNoted = true;
            }
        }
    }

    /// A property that writes nothing, so that the class keeps Jackson's own writer, with its shapes and type ids.
    private static final class Check extends BeanPropertyWriter {
        private final Loss loss;

        Check(SerializationConfig config, BeanDescription type, List<AnnotatedField> fields) {
            super(
                    SimpleBeanPropertyDefinition.construct(config, fields.getFirst()),
                    fields.getFirst(),
                    type.getClassAnnotations(),
                    config.constructType(Object.class),
                    NullSerializer.instance,
                    null,
                    null,
                    false,
                    null,
                    null);
            loss = new Loss(fields, type.getType());
        }

        @Override
        public BeanPropertyWriter rename(NameTransformer names) {
            return this;
        }

        @Override
        public void serializeAsField(Object bean, JsonGenerator json, SerializerProvider provider) {
            loss.refuseOrNote();
        }

        @Override
        public void serializeAsElement(Object bean, JsonGenerator json, SerializerProvider provider) {
            loss.refuseOrNote();
        }
    }

    @Override
    public List<BeanPropertyWriter> orderProperties(
            SerializationConfig config, BeanDescription type, List<BeanPropertyWriter> usual) {
        List<AnnotatedField> unwritten = UnseenFields.of(type.getBeanClass()).unwritten();
        boolean jacksonRefuses = usual.isEmpty() && type.findAnyGetter() == null && !type.hasKnownClassAnnotations();
        if (unwritten.isEmpty() || jacksonRefuses) {
            return usual;
        }
        List<BeanPropertyWriter> all = new ArrayList<>(usual);
        all.add(new Check(config, type, unwritten));
        return all;
    }

    @Override
    public JsonSerializer<?> modifyCollectionSerializer(
            SerializationConfig config, CollectionType type, BeanDescription description, JsonSerializer<?> standard) {
        return watchingOwnFields(type, standard);
    }

    @Override
    public JsonSerializer<?> modifyMapSerializer(
            SerializationConfig config, MapType type, BeanDescription description, JsonSerializer<?> standard) {
        return watchingOwnFields(type, standard);
    }

    /// An array has no place for them, so they must be as the class starts them.
    private static JsonSerializer<?> watchingOwnFields(JavaType type, JsonSerializer<?> standard) {
        List<AnnotatedField> own = UnseenFields.of(type.getRawClass()).unwritten().stream()
                .filter(field -> Fields.isData(field.getType(), field.getDeclaringClass()))
                .toList();
        if (own.isEmpty()) {
            return standard;
        }
        own.forEach(field -> field.fixAccess(true));
        Loss loss = new Loss(own, type);
        Converter<Object, Object> check = new StdConverter<Object, Object>() {
            @Override
            public Object convert(Object container) {
                Object fresh = Instances.spare(type.getRawClass());
                if (!own.stream()
                        .allMatch(field -> Objects.deepEquals(field.getValue(fresh), field.getValue(container)))) {
                    loss.refuseOrNote();
                }
                return container;
            }
        };
        return new StdDelegatingSerializer(check, type, standard);
    }
}
