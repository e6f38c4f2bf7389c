package dev.tidewater.api.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.AbstractDeserializer;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.impl.UnsupportedTypeDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.ser.impl.UnknownSerializer;
import com.fasterxml.jackson.databind.ser.impl.UnsupportedTypeSerializer;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import dev.tidewater.api.Form;
import dev.tidewater.api.Use;
import dev.tidewater.api.fields.IsoTimes;
import dev.tidewater.internal.graph.CodecFlaws;
import java.util.ArrayList;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Collects why JSON cannot read a class, cannot write it, or would lose part of it. Jackson finds the first two only
/// when a record comes, and never the third.
final class JsonFlaws {
    private final ObjectMapper mapper;

    private final Set<String> inReading = new TreeSet<>();
    private final Set<String> unset = new TreeSet<>();
    private final Set<String> inWriting = new TreeSet<>();
    private final Set<String> unwritten = new TreeSet<>();
    private final Set<String> inKeeping = new TreeSet<>();
    /// Always tolerated, since mending one changes the bytes of a job's keys.
    private final Set<String> inKeys = new TreeSet<>();

    /// These two are tolerated, since a job may have been created with them.
    private final Set<String> lateInReading = new TreeSet<>();

    private final Set<String> lateInWriting = new TreeSet<>();
    private final List<Class<?>> open = new ArrayList<>();

    JsonFlaws(ObjectMapper mapper) {
        this.mapper = mapper;
    }

    /// Those that matter for this use.
    List<Form.Flaw> in(@Nullable Use use) {
        Stream<Set<String>> kinds = switch (use) {
            case null -> Stream.of();
            case SOURCE -> Stream.of(inReading, unset);
            case SINK -> Stream.of(inWriting);
            case KEY, STORED -> Stream.of(inReading, unset, inWriting, unwritten, inKeeping);
        };
        Stream<Set<String>> late = switch (use) {
            case null -> Stream.of();
            case SOURCE -> Stream.of(lateInReading);
            case SINK -> Stream.of(lateInWriting);
            case KEY, STORED -> Stream.of(inKeys, lateInReading, lateInWriting);
        };
        List<String> refused = kinds.flatMap(Set::stream).toList();
        return Stream.concat(refused.stream(), late.flatMap(Set::stream))
                .distinct()
                .map(text -> new Form.Flaw(text, !refused.contains(text)))
                .toList();
    }

    /// The job's classes that may have subclasses, once for each place that declares one.
    List<Class<?>> openClasses() {
        return List.copyOf(open);
    }

    boolean hasUnseenFields() {
        return !lateInReading.isEmpty() || !lateInWriting.isEmpty();
    }

    boolean isReadable() {
        return inReading.isEmpty();
    }

    /// The fields that writing would drop.
    List<String> losses() {
        return List.copyOf(unwritten);
    }

    static boolean isLibrary(Class<?> type) {
        return type.isArray() || type.getPackageName().matches("javax?\\..*|com\\.fasterxml\\.jackson\\..*");
    }

    static boolean isLinked(JavaType type) {
        return (type.isTypeOrSubTypeOf(SequencedSet.class) && !type.isTypeOrSubTypeOf(SortedSet.class))
                || (type.isTypeOrSubTypeOf(SequencedMap.class) && !type.isTypeOrSubTypeOf(SortedMap.class));
    }

    /// Looks at one type, and not at those inside it.
    void inspect(JavaType type) {
        String name = type.getRawClass().getName();
        JsonDeserializer<?> reader = readerOf(type);
        JsonSerializer<?> writer = writerOf(type);
        if (reader instanceof UnsupportedTypeDeserializer || writer instanceof UnsupportedTypeSerializer) {
            String flaw = "JSON has no %s: use text or a number".formatted(name);
            inReading.add(flaw);
            inWriting.add(flaw);
        } else if (reader instanceof AbstractDeserializer) {
            hasUnknownCases(type.getRawClass(), false);
        } else if (reader instanceof BeanDeserializerBase bean
                && !bean.getValueInstantiator().canInstantiate()) {
            inReading.add(
                    "JSON cannot make a %s: make it a record, or a static class with a constructor that has no arguments or @JsonCreator"
                            .formatted(name));
        }
        if (writer instanceof UnknownSerializer && !type.isAbstract() && !type.isJavaLangObject()) {
            inWriting.add("JSON finds nothing to write in %s: give it getters, or make it a record".formatted(name));
        }
        if (type.isMapLikeType()
                && !isLibrary(type.getKeyType().getRawClass())
                && !type.getKeyType().isTypeOrSubTypeOf(Comparable.class)) {
            inWriting.add("JSON cannot sort a map by %s: use text for its keys"
                    .formatted(type.getKeyType().getRawClass().getName()));
        }

        if (isLinked(type)) {
            inKeys.add("equal values of %s %s: declare a Set or a Map, or to keep the order a List"
                    .formatted(name, CodecFlaws.SPLITS_KEYS));
        }
        if (!isLibrary(type.getRawClass()) && !type.isContainerType()) {
            inspectFields(type, reader, writer);
        }
        if (!isLibrary(type.getRawClass())) {
            inspectClosely(type, reader, writer);
        }
    }

    /// [Times] has no numbers, but for a year that it reads.
    void inspectFormat(JavaType type, @Nullable AnnotatedMember member) {
        JsonFormat format = member == null ? null : member.getAnnotation(JsonFormat.class);
        if (format != null
                && format.shape().isNumeric()
                && IsoTimes.KINDS.stream().anyMatch(kind -> type.hasRawClass(kind.type()))) {
            lateInWriting.add("JSON writes no %s as a number: declare a long, or take the shape out of its @JsonFormat"
                    .formatted(type.getRawClass().getName()));
        }
    }

    void hasUnknownCases(Class<?> type, boolean isReadable) {
        (isReadable ? inKeeping : inReading)
                .add("JSON cannot tell the subclasses of %s: give it @JsonTypeInfo, and list them in @JsonSubTypes"
                        .formatted(type.getName()));
    }

    private void inspectFields(
            JavaType type, @Nullable JsonDeserializer<?> reader, @Nullable JsonSerializer<?> writer) {
        BeanDescription written = mapper.getSerializationConfig().introspect(type);
        BeanDescription read = mapper.getDeserializationConfig().introspect(type);
        List<BeanPropertyDefinition> setters = readProperties(type).stream()
                .filter(property -> property.getMutator() != null
                        || property.getPrimaryType().isContainerType())
                .toList();
        List<BeanPropertyDefinition> getters = written.findProperties().stream()
                .filter(BeanPropertyDefinition::couldSerialize)
                .toList();
        boolean isSetFieldByField = reader instanceof BeanDeserializerBase bean
                && bean.getValueInstantiator().canCreateUsingDefault()
                && !bean.getValueInstantiator().canCreateFromObjectWith()
                && !bean.getValueInstantiator().canCreateUsingDelegate();
        if (isSetFieldByField) {
            checkCovered(read, setters, read.findAnySetterAccessor(), "never set", "a setter", unset);
        }
        if (writer instanceof BeanSerializerBase) {
            checkCovered(written, getters, written.findAnyGetter(), "drop", "a getter", inWriting);
        }
        if (writer instanceof BeanSerializerBase && reader instanceof BeanDeserializerBase) {
            List<BeanPropertyDefinition> both = getters.stream()
                    .filter(getter -> getter.hasField()
                            || setters.stream().anyMatch(setter -> setter.hasName(getter.getFullName())))
                    .toList();
            checkCovered(written, both, written.findAnyGetter(), "drop", "a getter", unwritten);
        }
    }

    /// Adds a flaw if some properties leave a field out. One that none is named after may still lie behind a property
    /// that has no field, or behind the accessor for all other properties.
    private static void checkCovered(
            BeanDescription type,
            List<BeanPropertyDefinition> properties,
            @Nullable AnnotatedMember others,
            String fate,
            String remedy,
            Set<String> flaws) {
        Set<String> fields = namesOf(UnseenFields.meantIn(type));
        int withoutField = others == null ? 0 : 1;
        for (BeanPropertyDefinition property : properties) {
            withoutField += fields.remove(property.getInternalName()) ? 0 : 1;
        }
        if (fields.size() > withoutField) {
            flaws.add(losing(fields, type.getBeanClass(), fate, remedy));
        }
    }

    private static Set<String> namesOf(List<AnnotatedField> fields) {
        return fields.stream().map(AnnotatedField::getName).collect(Collectors.toCollection(TreeSet::new));
    }

    private static String losing(Set<String> fields, Class<?> type, String fate, String remedy) {
        return "JSON would %s %s of %s: add %s or @JsonProperty, or else @JsonIgnore"
                .formatted(fate, fields, type.getName(), remedy);
    }

    static String dropping(List<AnnotatedField> fields, JavaType type) {
        return type.isContainerType()
                ? "JSON would drop %s of %s: keep the collection in a field instead of extending it, or add @JsonIgnore"
                        .formatted(namesOf(fields), type.getRawClass().getName())
                : losing(namesOf(fields), type.getRawClass(), "drop", "a getter");
    }

    /// Finds what no release before 0.6.0 refused.
    private void inspectClosely(
            JavaType type, @Nullable JsonDeserializer<?> reader, @Nullable JsonSerializer<?> writer) {
        Class<?> raw = type.getRawClass();
        UnseenFields unseen = UnseenFields.of(raw);
        if (!unseen.unwritten().isEmpty() && (writer instanceof BeanSerializerBase || type.isContainerType())) {
            lateInWriting.add(dropping(unseen.unwritten(), type));
        }
        if (!type.isFinal() && !type.isEnumType()) {
            open.add(raw);
        }
        if (reader instanceof BeanDeserializerBase bean) {
            ValueInstantiator maker = bean.getValueInstantiator();
            if (!unseen.unread().isEmpty() && (maker.canCreateUsingDefault() || maker.canCreateFromObjectWith())) {
                lateInReading.add(losing(namesOf(unseen.unread()), raw, "never set", "a setter"));
            }
            if (maker.canCreateFromObjectWith()) {
                Stream.of(maker.getFromObjectArguments(mapper.getDeserializationConfig()))
                        .filter(parameter ->
                                parameter.isIgnorable() && parameter.getType().isPrimitive())
                        .forEach(parameter -> lateInReading.add(
                                "JSON ignores %s of %s, which as a primitive cannot be missing: box it"
                                        .formatted(parameter.getName(), raw.getName())));
            }
        }
    }

    List<BeanPropertyDefinition> readProperties(JavaType type) {
        try {
            List<BeanPropertyDefinition> properties =
                    mapper.getDeserializationConfig().introspect(type).findProperties();
            return properties.stream()
                    .filter(property -> property.getPrimaryMember() != null)
                    .toList();
        } catch (IllegalArgumentException _) {
            return List.of(); // Its setters clash, which asking for its reader reports. It can still be written.
        }
    }

    private @Nullable JsonDeserializer<?> readerOf(JavaType type) {
        try {
            JsonDeserializer<?> reader = ((DefaultDeserializationContext) mapper.getDeserializationContext())
                    .createDummyInstance(mapper.getDeserializationConfig())
                    .findContextualValueDeserializer(type, null);
            return reader.getDelegatee() == null ? reader : reader.getDelegatee();
        } catch (JsonMappingException e) {
            inReading.add("JSON cannot read %s: %s".formatted(type.getRawClass().getName(), JsonReasons.of(e)));
            return null;
        }
    }

    private @Nullable JsonSerializer<?> writerOf(JavaType type) {
        try {
            return mapper.getSerializerProviderInstance().findValueSerializer(type, null);
        } catch (JsonMappingException e) {
            inWriting.add(
                    "JSON cannot write %s: %s".formatted(type.getRawClass().getName(), JsonReasons.of(e)));
            return null;
        }
    }
}
