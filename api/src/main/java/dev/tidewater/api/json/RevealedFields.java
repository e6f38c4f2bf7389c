package dev.tidewater.api.json;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.introspect.NopAnnotationIntrospector;
import com.fasterxml.jackson.databind.introspect.VisibilityChecker;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.type.CollectionType;
import com.fasterxml.jackson.databind.type.MapType;
import com.fasterxml.jackson.databind.util.Converter;
import com.fasterxml.jackson.databind.util.StdConverter;
import dev.tidewater.api.fields.Fields;
import dev.tidewater.api.fields.Instances;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/// Reads and writes [UnseenFields] under their own names. They are met in a job that was created before it would have
/// been refused for them, and in subclasses that no declaration names.
final class RevealedFields extends SimpleModule {
    @Override
    public void setupModule(SetupContext context) {
        // Jackson can be shown all of a class's fields or none, so the modifiers take the others out again.
        context.insertAnnotationIntrospector(new NopAnnotationIntrospector() {
            @Override
            public VisibilityChecker<?> findAutoDetectVisibility(AnnotatedClass type, VisibilityChecker<?> usual) {
                return UnseenFields.of(type.getRawType()).isEmpty()
                        ? usual
                        : usual.withFieldVisibility(JsonAutoDetect.Visibility.ANY);
            }
        });
        context.addBeanSerializerModifier(new Writing());
        context.addBeanDeserializerModifier(new BeanDeserializerModifier() {
            @Override
            public List<BeanPropertyDefinition> updateProperties(
                    DeserializationConfig config, BeanDescription type, List<BeanPropertyDefinition> all) {
                UnseenFields unseen = UnseenFields.of(type.getBeanClass());
                if (unseen.isEmpty()) {
                    return all;
                }
                Set<String> usual =
                        namesOf(UnseenFields.PLAIN.getDeserializationConfig().introspect(type.getType()), _ -> true);
                List<AnnotatedField> added = isArray(type) ? List.of() : unseen.unread();
                return all.stream()
                        .filter(property -> usual.contains(property.getName())
                                || !(property.getMutator() instanceof AnnotatedField field)
                                || isDataAmong(added, field))
                        .toList();
            }
        });
    }

    /// Whether a property is read only thanks to this module, so that no input needs to have it.
    static boolean isRevealed(SettableBeanProperty property, Class<?> owner) {
        return property.getMember() instanceof AnnotatedField field
                && isDataAmong(UnseenFields.of(owner).unread(), field);
    }

    private static boolean isArray(BeanDescription type) {
        return type.findExpectedFormat().getShape() == JsonFormat.Shape.ARRAY;
    }

    private static Set<String> namesOf(BeanDescription type, Predicate<BeanPropertyDefinition> counts) {
        return type.findProperties().stream()
                .filter(counts)
                .map(BeanPropertyDefinition::getName)
                .collect(Collectors.toSet());
    }

    private static boolean isDataAmong(List<AnnotatedField> fields, AnnotatedMember member) {
        return fields.stream()
                .anyMatch(field -> field.getMember().equals(member.getMember())
                        && Fields.isData(member.getType(), field.getDeclaringClass()));
    }

    private static final class Writing extends BeanSerializerModifier {
        @Override
        public List<BeanPropertyWriter> changeProperties(
                SerializationConfig config, BeanDescription type, List<BeanPropertyWriter> all) {
            UnseenFields unseen = UnseenFields.of(type.getBeanClass());
            if (unseen.isEmpty()) {
                return all;
            }
            Set<String> usual = namesOf(
                    UnseenFields.PLAIN.getSerializationConfig().introspect(type.getType()),
                    BeanPropertyDefinition::couldSerialize);
            List<BeanPropertyWriter> kept = new ArrayList<>(all);
            kept.removeIf(property -> !usual.contains(property.getName())
                    && property.getMember() instanceof AnnotatedField field
                    && !isDataAmong(unseen.unwritten(), field));
            if (isArray(type)) {
                kept.sort(Comparator.comparing(property -> !usual.contains(property.getName())));
            }
            return kept;
        }

        @Override
        public JsonSerializer<?> modifyCollectionSerializer(
                SerializationConfig config,
                CollectionType type,
                BeanDescription description,
                JsonSerializer<?> standard) {
            return refusingOwnFields(type, standard);
        }

        @Override
        public JsonSerializer<?> modifyMapSerializer(
                SerializationConfig config, MapType type, BeanDescription description, JsonSerializer<?> standard) {
            return refusingOwnFields(type, standard);
        }

        /// An array has no place for them, so they must be as the class starts them.
        private static JsonSerializer<?> refusingOwnFields(JavaType type, JsonSerializer<?> standard) {
            List<AnnotatedField> unwritten = UnseenFields.of(type.getRawClass()).unwritten();
            List<AnnotatedField> own = unwritten.stream()
                    .filter(field -> isDataAmong(unwritten, field))
                    .toList();
            if (own.isEmpty()) {
                return standard;
            }
            own.forEach(field -> field.fixAccess(true));
            Converter<Object, Object> check = new StdConverter<Object, Object>() {
                @Override
                public Object convert(Object container) {
                    Object fresh = Instances.spare(type.getRawClass());
                    if (!own.stream()
                            .allMatch(field -> Objects.deepEquals(field.getValue(fresh), field.getValue(container)))) {
                        throw new IllegalArgumentException(JsonFlaws.dropping(own, type));
                    }
                    return container;
                }
            };
            return new StdDelegatingSerializer(check, type, standard);
        }
    }
}
