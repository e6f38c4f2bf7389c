package dev.tidewater.api.json;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonClassDescription;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.lang.annotation.Annotation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/// The annotations of a class or property that an upgrade must leave as they are.
enum Spelling {
    /// For JSON that only has to be read again.
    OF_VALUES,
    /// For JSON that is compared by its bytes. All of Jackson's count, but for those known to leave the bytes alone.
    OF_KEYS;

    private static final List<Class<? extends Annotation>> FOR_READING = List.of(
            JsonFormat.class,
            JsonTypeInfo.class,
            JsonUnwrapped.class,
            JsonIdentityInfo.class,
            JsonSerialize.class,
            JsonDeserialize.class);

    /// They have no say in writing, or give names, which a form has as its parts.
    private static final Set<Class<?>> HARMLESS = Set.of(
            JacksonAnnotationsInside.class,
            JsonAlias.class,
            JsonClassDescription.class,
            JsonCreator.class,
            JsonPropertyDescription.class,
            JsonSubTypes.class,
            JsonTypeName.class);

    /// Each one after a space.
    String of(Annotated annotated) {
        Stream<Class<? extends Annotation>> kinds = this == OF_VALUES
                ? FOR_READING.stream()
                : declaredOn(annotated).flatMap(Spelling::withBundled).filter(Spelling::mayChangeBytes);
        return kinds.distinct()
                .map(annotated::getAnnotation)
                .filter(Objects::nonNull)
                .map(Spelling::inWords)
                .sorted()
                .collect(joining());
    }

    private static Stream<Annotation> declaredOn(Annotated annotated) {
        if (annotated instanceof AnnotatedMember member) {
            return member.getAllAnnotations() == null
                    ? Stream.of()
                    : StreamSupport.stream(
                            member.getAllAnnotations().annotations().spliterator(), false);
        }
        List<Class<?>> types = new ArrayList<>(ClassUtil.findRawSuperTypes(annotated.getRawType(), null, true));
        return types.stream().flatMap(type -> Arrays.stream(type.getAnnotations()));
    }

    private static Stream<Class<? extends Annotation>> withBundled(Annotation annotation) {
        Class<? extends Annotation> kind = annotation.annotationType();
        return kind.isAnnotationPresent(JacksonAnnotationsInside.class)
                ? Arrays.stream(kind.getAnnotations())
                        .filter(inner -> inner.annotationType() != kind)
                        .flatMap(Spelling::withBundled)
                : Stream.of(kind);
    }

    private static boolean mayChangeBytes(Class<? extends Annotation> kind) {
        return kind.isAnnotationPresent(JacksonAnnotation.class) && !HARMLESS.contains(kind);
    }

    /// With only what is not a default.
    private static String inWords(Annotation annotation) {
        if (annotation instanceof JsonProperty property) {
            return property.index() == JsonProperty.INDEX_UNKNOWN
                    ? ""
                    : " @JsonProperty{index=" + property.index() + "}";
        }
        Map<String, String> given = new TreeMap<>();
        for (var element : annotation.annotationType().getDeclaredMethods()) {
            try {
                Object value = element.invoke(annotation);
                if (!Objects.deepEquals(value, element.getDefaultValue())) {
                    given.put(
                            element.getName(), value instanceof Object[] all ? Arrays.toString(all) : value.toString());
                }
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException(e);
            }
        }
        return " @" + annotation.annotationType().getSimpleName() + given;
    }
}
