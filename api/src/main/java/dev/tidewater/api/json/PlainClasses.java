package dev.tidewater.api.json;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.CreatorProperty;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.impl.SetterlessProperty;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedWithParams;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Tells the classes whose first JSON does no more than copy their fields. Any other may rest on what its JSON does: a
/// setter may link objects, a creator may give a constant, and a link that is left out may be looked up again.
final class PlainClasses {
    /// These only name things.
    private static final Set<Class<?>> NAMING = Set.of(
            JsonProperty.class,
            JsonAlias.class,
            JsonAutoDetect.class,
            JsonCreator.class,
            JsonPropertyOrder.class,
            JsonTypeInfo.class,
            JsonSubTypes.class,
            JsonTypeName.class);

    private static final Set<Class<?>> IMMUTABLE = Set.of(String.class, BigDecimal.class, BigInteger.class);

    private final ObjectMapper mapper = Mappers.FIRST.copy();

    private PlainClasses() {}

    static boolean areAll(Collection<JavaType> types) {
        return types.stream().allMatch(new PlainClasses()::isPlain);
    }

    private boolean isPlain(JavaType type) {
        if (type.isMapLikeType() && isOwn(type.getKeyType())) {
            return false; // The key's own code turns it into text and back.
        }
        return !isOwn(type) || (hasOnlyNames(type.getRawClass()) && (type.isAbstract() || onlyCopies(type)));
    }

    private static boolean isOwn(JavaType type) {
        return !type.isEnumType() && !JsonFlaws.isLibrary(type.getRawClass());
    }

    private static boolean hasOnlyNames(Class<?> type) {
        return Stream.concat(Stream.of(type), ClassUtil.findRawSuperTypes(type, Object.class, false).stream())
                .flatMap(PlainClasses::partsOf)
                .flatMap(part -> Arrays.stream(part.getDeclaredAnnotations()))
                .allMatch(PlainClasses::onlyNames);
    }

    private static Stream<AnnotatedElement> partsOf(Class<?> type) {
        List<Executable> code = Stream.<Executable>concat(
                        Arrays.stream(type.getDeclaredConstructors()), Arrays.stream(type.getDeclaredMethods()))
                .toList();
        return Stream.<Stream<? extends AnnotatedElement>>of(
                        Stream.of(type),
                        Arrays.stream(type.getDeclaredFields()),
                        code.stream(),
                        code.stream().flatMap(each -> Arrays.stream(each.getParameters())))
                .flatMap(parts -> parts);
    }

    /// An annotation that is not Jackson's may bundle some that are.
    private static boolean onlyNames(Annotation annotation) {
        return annotation instanceof JsonIgnoreProperties ignored
                ? ignored.value().length == 0
                : NAMING.contains(annotation.annotationType())
                        || Arrays.stream(annotation.annotationType().getAnnotations())
                                .noneMatch(meta -> meta instanceof JacksonAnnotation
                                        || meta.annotationType().isAnnotationPresent(JacksonAnnotation.class));
    }

    private boolean onlyCopies(JavaType type) {
        BeanDeserializer reader = readerOf(type);
        List<String> created = reader == null ? null : createdFields(type.getRawClass(), reader.getValueInstantiator());
        if (reader == null || created == null) {
            return false;
        }
        Map<String, List<String>> written = new HashMap<>();
        for (BeanPropertyDefinition property :
                mapper.getSerializationConfig().introspect(type).findProperties()) {
            if (property.couldSerialize()) {
                written.put(property.getName(), fieldsBehind(property.getAccessor()));
            }
        }
        Set<String> kept = new HashSet<>();
        for (SettableBeanProperty property : (Iterable<SettableBeanProperty>) reader::properties) {
            List<String> from = written.getOrDefault(property.getName(), List.of());
            List<String> into = property instanceof CreatorProperty
                    ? List.of(created.get(property.getCreatorIndex()))
                    : fieldsBehind(property.getMember());
            if (property instanceof SetterlessProperty || from.size() != 1 || !from.equals(into)) {
                return false;
            }
            kept.addAll(from);
        }
        return ClassUtil.findSuperClasses(type.getRawClass(), Object.class, true).stream()
                .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
                .filter(field -> !Modifier.isStatic(field.getModifiers()))
                .allMatch(field -> kept.contains(field.getName()) || cannotLink(field.getType()));
    }

    /// The field that each argument of the creator goes to, or null if there is more to it. A record's own constructor
    /// runs however it is stored.
    private static @Nullable List<String> createdFields(Class<?> type, ValueInstantiator maker) {
        AnnotatedWithParams creator =
                maker.canCreateFromObjectWith() ? maker.getWithArgsCreator() : maker.getDefaultCreator();
        if (maker.canCreateUsingDelegate()
                || creator == null
                || !(creator.getMember() instanceof Constructor<?> constructor)) {
            return null;
        } else if (type.isRecord()) {
            List<RecordComponent> components = List.of(type.getRecordComponents());
            return components.stream()
                            .map(RecordComponent::getType)
                            .toList()
                            .equals(List.of(constructor.getParameterTypes()))
                    ? components.stream().map(RecordComponent::getName).toList()
                    : null;
        }
        List<String> fields = constructor.getParameterCount() == 0 ? List.of() : Assignments.copiedBy(constructor);
        return fields.size() == constructor.getParameterCount() ? fields : null;
    }

    private static List<String> fieldsBehind(AnnotatedMember member) {
        return switch (member.getMember()) {
            case Field field -> List.of(field.getName());
            case Executable code -> Assignments.copiedBy(code);
            case null, default -> List.of();
        };
    }

    private static boolean cannotLink(Class<?> type) {
        return type.isPrimitive() || ClassUtil.primitiveType(type) != null || type.isEnum() || IMMUTABLE.contains(type);
    }

    private @Nullable BeanDeserializer readerOf(JavaType type) {
        try {
            return ((DefaultDeserializationContext) mapper.getDeserializationContext())
                                    .createDummyInstance(mapper.getDeserializationConfig())
                                    .findContextualValueDeserializer(type, null)
                            instanceof BeanDeserializer bean
                    ? bean
                    : null;
        } catch (JsonMappingException _) {
            return null;
        }
    }
}
