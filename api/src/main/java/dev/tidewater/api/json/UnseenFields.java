package dev.tidewater.api.json;

import com.fasterxml.jackson.annotation.JacksonInject;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.tidewater.api.fields.Fields;
import dev.tidewater.api.fields.OwnMappers;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// The fields of a job's class that Jackson would pass over, though no annotation says so.
///
/// @param unwritten those that no getter hands out
/// @param unread those that no creator or setter can give a value from the JSON
record UnseenFields(List<AnnotatedField> unwritten, List<AnnotatedField> unread) {
    /// Sees what Jackson does unaided.
    static final OwnMappers PLAIN = new OwnMappers(() -> OwnMappers.builder(new JsonMapper()));

    private static final UnseenFields NONE = new UnseenFields(List.of(), List.of());

    private static final ClassValue<UnseenFields> FOUND = new ClassValue<>() {
        @Override
        protected UnseenFields computeValue(Class<?> raw) {
            if (JsonFlaws.isLibrary(raw) || raw.isRecord() || Enum.class.isAssignableFrom(raw) || raw.isHidden()) {
                return NONE;
            }
            ObjectMapper plain = PLAIN.get(raw);
            JavaType type = plain.constructType(raw);
            return new UnseenFields(
                    unlessBroken(() -> inWriting(plain.getSerializationConfig().introspect(type))),
                    unlessBroken(
                            () -> inReading(plain.getDeserializationConfig().introspect(type))));
        }
    };

    static UnseenFields of(Class<?> type) {
        return FOUND.get(type);
    }

    boolean isEmpty() {
        return unwritten.isEmpty() && unread.isEmpty();
    }

    private static List<AnnotatedField> unlessBroken(Supplier<List<AnnotatedField>> search) {
        try {
            return search.get();
        } catch (IllegalArgumentException _) {
            return List.of(); // Its accessors clash, which Jackson reports when it is asked for a reader or a writer.
        }
    }

    /// The fields that are meant to be in the JSON.
    static List<AnnotatedField> meantIn(BeanDescription type) {
        JsonIgnoreProperties listed = type.getClassInfo().getAnnotation(JsonIgnoreProperties.class);
        Set<String> ignored = new HashSet<>(listed == null ? List.of() : List.of(listed.value()));
        for (AnnotatedMethod method : type.getClassInfo().memberMethods()) {
            if (method.hasAnnotation(JsonIgnore.class)) {
                String name = method.getName().replaceFirst("^(get|set|is)(?=\\p{Lu})", "");
                ignored.add(Character.toLowerCase(name.charAt(0)) + name.substring(1));
            }
        }
        List<AnnotatedField> fields = new ArrayList<>();
        for (AnnotatedField field : type.getClassInfo().fields()) {
            JsonProperty property = field.getAnnotation(JsonProperty.class);
            if (!field.isTransient()
                    && !field.hasAnnotation(JsonIgnore.class)
                    && (property == null || property.access() == JsonProperty.Access.AUTO)
                    && !ignored.contains(field.getName())) {
                fields.add(field);
            }
        }
        return fields;
    }

    private static List<AnnotatedField> without(Set<String> seen, BeanDescription type) {
        JsonIncludeProperties only = type.getClassInfo().getAnnotation(JsonIncludeProperties.class);
        Set<String> oneWay = new HashSet<>();
        for (AnnotatedMethod method : type.getClassInfo().memberMethods()) {
            JsonProperty property = method.getAnnotation(JsonProperty.class);
            if (property != null && property.access() != JsonProperty.Access.AUTO) {
                oneWay.addAll(setBy(method, type));
                oneWay.addAll(handedOutBy(method, type));
            }
        }
        return meantIn(type).stream()
                .filter(field -> !seen.contains(field.getName()) && !oneWay.contains(field.getName()))
                .filter(field -> !JsonFlaws.isLibrary(field.getDeclaringClass()))
                .filter(field -> only == null || List.of(only.value()).contains(field.getName()))
                .filter(field -> !field.hasAnnotation(JacksonInject.class))
                .filter(field -> !field.getRawType().isAnnotationPresent(JsonIgnoreType.class))
                .toList();
    }

    /// Where a collection or map extends one of the JDK's, that holds its contents, and its own fields are besides
    /// them.
    private static List<AnnotatedField> ofContainer(BeanDescription type) {
        return Fields.altersAJdkClass(type.getBeanClass())
                        && type.findExpectedFormat().getShape() != JsonFormat.Shape.OBJECT
                ? without(Set.of(), type)
                : List.of();
    }

    private static List<AnnotatedField> inWriting(BeanDescription type) {
        if (type.findJsonValueAccessor() != null || type.getClassInfo().hasAnnotation(JsonSerialize.class)) {
            return List.of();
        } else if (type.getType().isContainerType()) {
            return ofContainer(type);
        }
        Set<String> seen = new HashSet<>(readBy(type.findAnyGetter(), type));
        for (BeanPropertyDefinition property : type.findProperties()) {
            AnnotatedParameter parameter = property.getConstructorParameter();
            JsonProperty declared = parameter == null ? null : parameter.getAnnotation(JsonProperty.class);
            if (property.couldSerialize() || (declared != null && declared.access() != JsonProperty.Access.AUTO)) {
                seen.add(property.getInternalName());
                seen.addAll(handedOutBy(property.getGetter(), type));
                // A getter may convert a field, if its setter or creator converts it back.
                Set<String> set = setBy(parameter == null ? property.getSetter() : parameter.getOwner(), type);
                readBy(property.hasField() ? null : property.getGetter(), type).stream()
                        .filter(set::contains)
                        .forEach(seen::add);
            }
        }
        return without(seen, type);
    }

    private static List<AnnotatedField> inReading(BeanDescription type) {
        if (type.getClassInfo().hasAnnotation(JsonDeserialize.class)
                || type.getType().isContainerType()) {
            return List.of();
        }
        Set<String> seen = new HashSet<>(setBy(type.findAnySetterAccessor(), type));
        for (BeanPropertyDefinition property : type.findProperties()) {
            AnnotatedMember mutator = property.getMutator();
            if (mutator != null || property.getPrimaryType().isContainerType()) {
                seen.add(property.getInternalName());
                seen.addAll(mutator == null ? handedOutBy(property.getGetter(), type) : setBy(mutator, type));
            }
        }
        Stream.concat(type.getConstructors().stream(), type.getFactoryMethods().stream())
                .filter(creator -> creator.hasAnnotation(JsonCreator.class))
                .forEach(creator -> seen.addAll(setBy(creator, type)));
        // What is final and no container is a constant of the class.
        return without(seen, type).stream()
                .filter(field -> !Modifier.isFinal(field.getModifiers())
                        || field.getType().isContainerType())
                .toList();
    }

    private static Set<String> handedOutBy(@Nullable AnnotatedMethod getter, BeanDescription type) {
        return getter != null && Assignments.handsOut(getter.getMember(), type.getBeanClass())
                ? readBy(getter, type)
                : Set.of();
    }

    private static Set<String> readBy(@Nullable AnnotatedMember accessor, BeanDescription type) {
        return switch (accessor == null ? null : accessor.getMember()) {
            case Method getter -> Assignments.readBy(getter, type.getBeanClass());
            case Field field -> Set.of(field.getName());
            case null, default -> Set.of();
        };
    }

    private static Set<String> setBy(@Nullable AnnotatedMember mutator, BeanDescription type) {
        return switch (mutator == null ? null : mutator.getMember()) {
            case Executable code -> Assignments.fromArguments(code, type.getBeanClass());
            case Field field -> Set.of(field.getName());
            case null, default -> Set.of();
        };
    }
}
