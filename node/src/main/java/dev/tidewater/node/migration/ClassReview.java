package dev.tidewater.node.migration;

import dev.tidewater.api.Use;
import dev.tidewater.internal.graph.JsonUses;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.stream.Stream;

/// Finds where today's `Codecs.json` treats a class otherwise than that of release 0.1.0 did.
///
/// Whether a job rests on such a difference cannot be seen: a cache and a counter are the same private field. So each
/// is a doubt for the operator to settle. Jackson's types are known by name, since the job may have its own copy.
final class ClassReview {
    private static final Set<Class<?>> PLAIN = Set.of(
            Boolean.class,
            Byte.class,
            Short.class,
            Character.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class,
            String.class,
            BigInteger.class,
            BigDecimal.class,
            UUID.class);

    /// They give names and orders to properties, and change no value.
    private static final Set<String> HARMLESS =
            Set.of("JsonProperty", "JsonAlias", "JsonPropertyOrder", "JsonNaming", "JsonTypeName");

    /// What may change the job's answers.
    final Set<String> doubts = new LinkedHashSet<>();

    /// What would part keys from their state, or reject good input.
    final Set<String> obstacles = new LinkedHashSet<>();

    private final Set<Use> uses;
    private final boolean mayBeKey;
    private final Set<Type> seen = new HashSet<>();

    ClassReview(Class<?> type, JsonUses.Usage usage) {
        uses = usage.uses();
        mayBeKey = uses.isEmpty() || uses.contains(Use.KEY);
        if (uses.isEmpty()) {
            obstacles.addAll(usage.losses());
        } else if (!usage.losses().isEmpty() && !uses.contains(Use.STORED)) {
            doubts.add("its JSON leaves out a field, so the job's own code can no longer encode it");
        }
        visit(type, type.getSimpleName());
    }

    private void visit(Type type, String place) {
        switch (type) {
            case Class<?> raw when raw.isArray() -> visit(raw.componentType(), place);
            case Class<?> raw -> visit(raw, raw.getTypeParameters(), place);
            case ParameterizedType generic ->
                visit((Class<?>) generic.getRawType(), generic.getActualTypeArguments(), place);
            case GenericArrayType array -> visit(array.getGenericComponentType(), place);
            case WildcardType any -> visit(any.getUpperBounds()[0], place);
            case TypeVariable<?> any when seen.add(any) -> visit(any.getBounds()[0], place);
            default -> {}
        }
    }

    private void visit(Class<?> raw, Type[] arguments, String place) {
        boolean isSet = Set.class.isAssignableFrom(raw);
        if (isSet || Map.class.isAssignableFrom(raw)) {
            visitSetOrMap(raw, place, isSet);
        } else if (isLibrary(raw)) {
            if (!raw.isPrimitive() && !raw.isEnum() && !PLAIN.contains(raw) && !List.class.isAssignableFrom(raw)) {
                doubts.add(
                        "%s is declared %s, whose value is now kept exactly or rejected. A long fraction, for one, is no longer a Double"
                                .formatted(place, raw.getSimpleName()));
            }
        } else if (!raw.isEnum() && seen.add(raw)) {
            visitMembers(raw);
        }
        for (Type argument : arguments) {
            visit(argument, place);
        }
    }

    private void visitSetOrMap(Class<?> raw, String place, boolean isSet) {
        boolean keepsOrder = SequencedSet.class.isAssignableFrom(raw)
                || (SequencedMap.class.isAssignableFrom(raw) && !SortedMap.class.isAssignableFrom(raw));
        if (keepsOrder && uses.contains(Use.KEY)) {
            obstacles.add("%s is a %s in a key, whose bytes would change: declare it a %s"
                    .formatted(place, raw.getSimpleName(), isSet ? "Set" : "Map"));
        } else if (keepsOrder) {
            doubts.add(place + " was written sorted by its text, and will keep its own order");
        } else if (isSet || raw == HashMap.class || uses.contains(Use.STORED)) {
            doubts.add(place + " may be read in another order"
                    + (uses.contains(Use.STORED) ? ", and a put is rejected if it has a comparator" : ""));
        }
    }

    private void visitMembers(Class<?> type) {
        String name = type.getSimpleName();
        boolean isPlain = type.isRecord()
                && Stream.<AnnotatedElement[]>of(
                                new Class<?>[] {type},
                                type.getDeclaredFields(),
                                type.getDeclaredMethods(),
                                type.getDeclaredConstructors())
                        .flatMap(Arrays::stream)
                        .noneMatch(ClassReview::isCustomised);
        if (uses.contains(Use.STORED) && !isPlain) {
            doubts.add(
                    name
                            + " will be stored field by field. Private and ignored fields are kept, transient ones are not, and no setter or creator runs");
        }
        if (Modifier.isAbstract(type.getModifiers()) && !type.isSealed()) {
            doubts.add("the subclasses of " + name + " have not been checked");
        }
        Stream.ofNullable(type.getPermittedSubclasses())
                .flatMap(Arrays::stream)
                .forEach(each -> visit(each, each.getSimpleName()));
        for (Field field : type.getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers()) && !Modifier.isTransient(field.getModifiers())) {
                visitMember(field, field.getType(), field.getGenericType(), name + "." + field.getName());
            }
        }
        for (Method method : type.getDeclaredMethods()) {
            if (method.getParameterCount() == 0
                    && !Modifier.isStatic(method.getModifiers())
                    && method.getName().startsWith("get")) {
                visitMember(
                        method,
                        method.getReturnType(),
                        method.getGenericReturnType(),
                        name + "." + method.getName() + "()");
            }
        }
        if (type.getSuperclass() != null && type.getSuperclass() != Object.class && !type.isRecord()) {
            visit(type.getGenericSuperclass(), name);
        }
    }

    private void visitMember(AnnotatedElement member, Class<?> raw, Type type, String place) {
        if (Set.class.isAssignableFrom(raw) && mayBeKey && isCustomised(member)) {
            doubts.add(
                    place
                            + " is a key's set, whose @JsonFormat or @JsonInclude now applies. A key whose bytes that changes will not find its state");
        }
        visit(type, place);
    }

    private static boolean isCustomised(AnnotatedElement element) {
        return Arrays.stream(element.getAnnotations())
                .map(Annotation::annotationType)
                .anyMatch(kind -> kind.getName().startsWith("com.fasterxml.jackson.")
                        && !HARMLESS.contains(kind.getSimpleName()));
    }

    private static boolean isLibrary(Class<?> type) {
        return type.getPackageName().matches("javax?\\..*|com\\.fasterxml\\.jackson\\..*");
    }
}
