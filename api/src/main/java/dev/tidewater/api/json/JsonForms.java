package dev.tidewater.api.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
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
import dev.tidewater.api.Default;
import dev.tidewater.api.Form;
import dev.tidewater.api.Use;
import dev.tidewater.api.fields.Instances;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/// Describes the JSON of a class, and has [JsonFlaws] look at each type in it.
final class JsonForms {
    /// What Jackson caches while it is asked about odd types changes how it treats them later.
    private final ObjectMapper mapper = Mappers.SECOND.fresh();

    final JsonFlaws flaws = new JsonFlaws(mapper);

    private final Spelling spelling;
    private final boolean sortsAll;
    private final boolean hasDefaults;
    private final Set<String> seen = new HashSet<>();

    /// @param use null if it is unknown, so that the bytes may be a key's
    /// @param sortsAll whether the JSON is that of 0.1.0, which wrote all kinds of set alike, and all kinds of map
    JsonForms(@Nullable Use use, boolean sortsAll) {
        this(use, sortsAll, false);
    }

    /// @param hasDefaults whether a field that is missing is read as its [Default]
    private JsonForms(@Nullable Use use, boolean sortsAll, boolean hasDefaults) {
        this.hasDefaults = hasDefaults;
        this.spelling = use == null || use == Use.KEY ? Spelling.OF_KEYS : Spelling.OF_VALUES;
        this.sortsAll = sortsAll;
    }

    Form of(Class<?> type) {
        return Form.around("json", formOf(mapper.constructType(type), null, true));
    }

    /// The flaws of what has been described. A sink writes the subclasses of a sealed class too, though no form has
    /// them.
    List<Form.Flaw> flawsIn(@Nullable Use use) {
        List<Form.Flaw> all = new ArrayList<>(flaws.in(use));
        if (use == Use.SINK && flaws.openClasses().stream().anyMatch(Class::isSealed)) {
            JsonForms cases = new JsonForms(use, false);
            cases.inspectCases(flaws.openClasses(), new HashSet<>());
            cases.flaws.in(use).forEach(flaw -> all.add(new Form.Flaw(flaw.text(), true)));
        }
        return all;
    }

    private void inspectCases(List<Class<?>> parents, Set<Class<?>> inspected) {
        for (Class<?> each : parents.stream().flatMap(JsonForms::permitted).toList()) {
            if (inspected.add(each)) {
                of(each);
                inspectCases(flaws.openClasses(), inspected);
            }
        }
    }

    /// See [dev.tidewater.internal.graph.StoredJson].
    static Form ofFirstRelease(Class<?> type, @Nullable Use use, boolean hasDefaults) {
        JsonForms forms = new JsonForms(use, true, hasDefaults);
        Form form = forms.of(type);
        return forms.flaws.isReadable() ? form : Form.around("unreadable", form);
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
            flaws.inspectFormat(type, member);
        }
        if (type.isEnumType()) {
            return constantsOf(raw, member);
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
        return Form.named(id, form.kind() + spelling.of(description.getClassInfo()), form.parts());
    }

    /// A property's format may write a constant's place, and a key's maps and sorted sets are written in that order.
    private Form constantsOf(Class<?> type, @Nullable AnnotatedMember member) {
        boolean showsPlace = member != null
                && (member.hasAnnotation(JsonFormat.class)
                        || (spelling == Spelling.OF_KEYS && !member.getType().isEnumType()));
        Map<String, Form.Part> parts = new TreeMap<>();
        Object[] constants = type.getEnumConstants();
        for (int place = 0; place < constants.length; place++) {
            Form form = Form.of(showsPlace ? "place " + place : "");
            parts.put(
                    spellingOfConstant(constants[place]),
                    new Form.Part(((Enum<?>) constants[place]).name(), form, Form.Addition.WITHIN_A_STAGE));
        }
        return new Form("enum", parts, null, List.of());
    }

    private static Form spelled(String annotations, Form form) {
        return annotations.isEmpty() ? form : Form.around(annotations.strip(), form);
    }

    /// A constant that cannot be written is in no stored value, so its name will do.
    private String spellingOfConstant(Object constant) {
        try {
            return mapper.writeValueAsString(constant).replace("\"", "");
        } catch (JsonProcessingException _) {
            return ((Enum<?>) constant).name();
        }
    }

    /// A key's linked set has the bytes of a list, or else those of a plain set, so an upgrade may declare that
    /// instead.
    private String kindOf(JavaType type, @Nullable AnnotatedMember member) {
        boolean isSet = type.isTypeOrSubTypeOf(Set.class);
        if (sortsAll && (isSet || type.isMapLikeType())) {
            return isSet ? "Set" : "Map";
        }
        if (spelling == Spelling.OF_KEYS && isSet && JsonFlaws.isLinked(type)) {
            return member != null && FixedOrder.isDeclaredInOrder(member.getType(), Set.class, SequencedSet.class)
                    ? "List"
                    : "Set";
        }
        return type.isArrayType() ? "array" : type.getRawClass().getSimpleName();
    }

    private Form contentsOf(JavaType type, @Nullable AnnotatedMember member, boolean inspect) {
        String kind = kindOf(type, member);
        if (type.isMapLikeType()) {
            Form key = formOf(type.getKeyType(), type.getKeyType().isEnumType() ? member : null, false);
            return Form.of(kind, Map.of("key", key, "value", formOf(type.getContentType(), member, inspect)));
        }
        return type.getContentType() == null
                ? Form.of(kind)
                : Form.around(kind, formOf(type.getContentType(), member, inspect));
    }

    static @Nullable JsonTypeInfo typeInfoOf(BeanDescription type, @Nullable AnnotatedMember member) {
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
                        : spelled(
                                spelling.of(config.introspect(type).getClassInfo()),
                                objectOf(config.introspect(type), inspect));
                parts.put(name, new Form.Part(name, form, Form.Addition.WITHIN_A_STAGE));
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
            boolean isUnwritten = spelling == Spelling.OF_KEYS && !property.couldSerialize();
            boolean mayLack = !property.isRequired()
                    && (declaresDefault(written, property)
                            ? hasDefaults
                            : Instances.mayLack(
                                    written.getBeanClass(), property.getInternalName(), property.getRawPrimaryType()));
            parts.put(
                    name,
                    new Form.Part(
                            name,
                            spelled(spelling.of(member) + (isUnwritten ? " unwritten" : ""), form),
                            mayLack ? Form.Addition.IN_STATE : Form.Addition.NOWHERE));
        });
        AnnotatedMember others = written.findAnyGetter();
        if (others != null) {
            parts.put("*", new Form.Part("*", formOf(others.getType(), others, inspect), Form.Addition.IN_STATE));
        }
        return new Form("object", parts, null, List.of());
    }

    private static boolean declaresDefault(BeanDescription type, BeanPropertyDefinition property) {
        return StreamSupport.stream(type.getClassInfo().fields().spliterator(), false)
                .anyMatch(field ->
                        field.getName().equals(property.getInternalName()) && field.hasAnnotation(Default.class));
    }

    private static boolean hasOwnCode(Annotated annotated) {
        return annotated.hasAnnotation(JsonSerialize.class) || annotated.hasAnnotation(JsonDeserialize.class);
    }
}
