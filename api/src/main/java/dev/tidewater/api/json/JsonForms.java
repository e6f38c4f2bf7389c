package dev.tidewater.api.json;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import dev.tidewater.api.Form;
import dev.tidewater.api.fields.Instances;
import java.lang.annotation.Annotation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Describes the JSON of a class, and has [JsonFlaws] look at each type in it.
final class JsonForms {
    /// The annotations that change how a value is spelled, other than by a name.
    private static final List<Class<? extends Annotation>> SPELLING = List.of(
            JsonFormat.class,
            JsonTypeInfo.class,
            JsonUnwrapped.class,
            JsonIdentityInfo.class,
            JsonSerialize.class,
            JsonDeserialize.class);

    private final ObjectMapper mapper;
    private final JsonFlaws flaws;
    private final Set<String> seen = new HashSet<>();

    private JsonForms(ObjectMapper mapper, JsonFlaws flaws) {
        this.mapper = mapper;
        this.flaws = flaws;
    }

    static Form of(Class<?> type, ObjectMapper mapper, JsonFlaws flaws) {
        return Form.around("json", new JsonForms(mapper, flaws).formOf(mapper.constructType(type), null, true));
    }

    /// @param member the property that holds it, if any
    /// @param isStandard false inside what the job's own code reads or writes, of which nothing can be said
    private Form formOf(JavaType type, @Nullable AnnotatedMember member, boolean isStandard) {
        Class<?> raw = type.getRawClass();
        BeanDescription description = mapper.getSerializationConfig().introspect(type);
        boolean inspect = isStandard && !hasOwnCode(description.getClassInfo());
        boolean hasCases =
                !type.isContainerType() && !type.isReferenceType() && typeInfoOf(description, member) != null;
        if (inspect && !hasCases) {
            flaws.inspect(type);
        }
        if (type.isEnumType()) {
            return Form.ofConstants(Arrays.stream(raw.getEnumConstants())
                    .map(this::spellingOfConstant)
                    .toList());
        }
        if (JsonFlaws.isLibrary(raw) && !hasCases) {
            return contentsOf(type, member, inspect);
        }
        String id = "json." + type.toCanonical();
        if (!seen.add(id + (member != null && member.hasAnnotation(JsonTypeInfo.class) ? member : ""))) {
            return Form.repeat(id);
        }
        Form form = hasCases
                ? casesOf(description, member, inspect)
                : type.isContainerType() ? contentsOf(type, member, inspect) : objectOf(description, inspect);
        return Form.named(id, form.kind() + spellingOf(description.getClassInfo()), form.parts());
    }

    /// A constant that cannot be written is in no stored value, so its name will do.
    private String spellingOfConstant(Object constant) {
        try {
            return mapper.writeValueAsString(constant).replace("\"", "");
        } catch (JsonProcessingException _) {
            return ((Enum<?>) constant).name();
        }
    }

    private Form contentsOf(JavaType type, @Nullable AnnotatedMember member, boolean inspect) {
        String kind = type.isArrayType() ? "array" : type.getRawClass().getSimpleName();
        if (type.isMapLikeType()) {
            Form key = formOf(type.getKeyType(), null, false);
            return Form.of(kind, Map.of("key", key, "value", formOf(type.getContentType(), member, inspect)));
        }
        return type.getContentType() == null
                ? Form.of(kind)
                : Form.around(kind, formOf(type.getContentType(), member, inspect));
    }

    private static @Nullable JsonTypeInfo typeInfoOf(BeanDescription type, @Nullable AnnotatedMember member) {
        JsonTypeInfo own = member == null ? null : member.getAnnotation(JsonTypeInfo.class);
        JsonTypeInfo info = own == null ? type.getClassInfo().getAnnotation(JsonTypeInfo.class) : own;
        return info == null || info.use() == JsonTypeInfo.Id.NONE ? null : info;
    }

    private Form casesOf(BeanDescription base, @Nullable AnnotatedMember member, boolean inspect) {
        var config = mapper.getSerializationConfig();
        JsonTypeInfo.Id naming =
                Objects.requireNonNull(typeInfoOf(base, member)).use();
        boolean isByClass = naming == JsonTypeInfo.Id.CLASS || naming == JsonTypeInfo.Id.MINIMAL_CLASS;
        List<NamedType> cases = new ArrayList<>(config.getSubtypeResolver()
                .collectAndResolveSubtypesByClass(
                        config,
                        member != null && member.hasAnnotation(JsonSubTypes.class) ? member : null,
                        base.getType()));
        if (isByClass) {
            permitted(base.getBeanClass()).forEach(each -> cases.add(new NamedType(each)));
        }
        Map<String, Form.Part> parts = new TreeMap<>();
        for (NamedType each : cases) {
            Class<?> raw = each.getType();
            if (base.getBeanClass().isAssignableFrom(raw)
                    && !mapper.constructType(raw).isAbstract()) {
                JavaType type = mapper.getTypeFactory().constructSpecializedType(base.getType(), raw);
                String name = isByClass
                        ? raw.getName()
                        : each.hasName() ? each.getName() : raw.getName().replaceAll(".*\\.", "");
                Form form = type.isEnumType() || JsonFlaws.isLibrary(raw)
                        ? Form.of(raw.getSimpleName())
                        : objectOf(config.introspect(type), inspect);
                parts.put(name, new Form.Part(name, form, Form.Addition.ANYWHERE));
                if (inspect) {
                    flaws.inspect(type);
                }
            }
        }
        if (parts.isEmpty() && inspect) {
            flaws.hasUnknownCases(base.getBeanClass(), isByClass || naming == JsonTypeInfo.Id.CUSTOM);
        }
        return new Form("one of", parts, null, List.of());
    }

    private static Stream<Class<?>> permitted(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses())
                        .flatMap(each -> Stream.concat(Stream.of(each), permitted(each)))
                : Stream.of();
    }

    private Form objectOf(BeanDescription written, boolean inspect) {
        AnnotatedMember value = written.findJsonValueAccessor();
        if (value != null) {
            return Form.around("value", formOf(value.getType(), value, false));
        }
        JsonDeserialize read = written.getClassInfo().getAnnotation(JsonDeserialize.class);
        if (read != null
                && written.getType().isAbstract()
                && written.getBeanClass().isAssignableFrom(read.as())) {
            return objectOf(mapper.getSerializationConfig().introspect(mapper.constructType(read.as())), inspect);
        }
        Map<String, BeanPropertyDefinition> properties = new TreeMap<>();
        Stream.concat(flaws.readProperties(written.getType()).stream(), written.findProperties().stream())
                .filter(property -> property.getPrimaryMember() != null)
                .forEach(property -> properties.put(property.getName(), property));
        Map<String, Form.Part> parts = new TreeMap<>();
        properties.forEach((name, property) -> {
            AnnotatedMember member = property.getPrimaryMember();
            Form form = formOf(property.getPrimaryType(), member, inspect && !hasOwnCode(member));
            String spelling = spellingOf(member);
            boolean mayLack = !property.isRequired()
                    && Instances.mayLack(
                            written.getBeanClass(), property.getInternalName(), property.getRawPrimaryType());
            parts.put(
                    name,
                    new Form.Part(
                            name,
                            spelling.isEmpty() ? form : Form.around(spelling.strip(), form),
                            mayLack ? Form.Addition.IN_STATE : Form.Addition.NOWHERE));
        });
        AnnotatedMember others = written.findAnyGetter();
        if (others != null) {
            parts.put("*", new Form.Part("*", formOf(others.getType(), others, inspect), Form.Addition.IN_STATE));
        }
        return new Form("object", parts, null, List.of());
    }

    private static boolean hasOwnCode(Annotated annotated) {
        return annotated.hasAnnotation(JsonSerialize.class) || annotated.hasAnnotation(JsonDeserialize.class);
    }

    private static String spellingOf(Annotated annotated) {
        return SPELLING.stream()
                .map(annotated::getAnnotation)
                .filter(Objects::nonNull)
                .map(annotation -> " " + inWords(annotation))
                .collect(joining());
    }

    /// With only what is not a default.
    private static String inWords(Annotation annotation) {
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
        return "@" + annotation.annotationType().getSimpleName() + given;
    }
}
