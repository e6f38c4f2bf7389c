package dev.tidewater.api.fields;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Form;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/// Stores an object of a job's own type after the name of its case, which is empty for the declared class itself. The
/// cases are the subclasses that a type permits, or names in `@JsonSubTypes` or `@JsonDeserialize(as = …)`.
final class CaseStorer implements Storer {
    private final JavaType declared;
    private final Map<Class<?>, String> names;
    private final Map<String, Storer> cases = new TreeMap<>();

    private CaseStorer(JavaType declared, Map<Class<?>, String> names) {
        this.declared = declared;
        this.names = names;
    }

    static Storer of(JavaType type, Storers storers) {
        Class<?> raw = type.getRawClass();
        Map<Class<?>, String> names = new LinkedHashMap<>();
        collect(raw, "", names);
        names.keySet()
                .removeIf(each ->
                        !raw.isAssignableFrom(each) || (!each.isEnum() && Modifier.isAbstract(each.getModifiers())));
        if (names.isEmpty()) {
            return new Unstorable(raw, "its subclasses are unknown. Make it sealed, or list them in @JsonSubTypes");
        }
        CaseStorer storer = new CaseStorer(type, new HashMap<>(names));
        for (Map.Entry<Class<?>, String> each : names.entrySet()) {
            Storer one = each.getKey().isEnum()
                    ? new EnumStorer(each.getKey())
                    : ObjectStorer.of(storers.types.constructSpecializedType(type, each.getKey()), storers);
            if (storer.cases.put(each.getValue(), one) != null) {
                return new Unstorable(
                        raw, "two subclasses are named '%s'. Give one a @JsonTypeName".formatted(each.getValue()));
            }
        }
        return storer;
    }

    private static void collect(Class<?> type, String name, Map<Class<?>, String> names) {
        if (names.putIfAbsent(type, name) != null || type.isEnum()) {
            return;
        }
        JsonSubTypes listed = type.getAnnotation(JsonSubTypes.class);
        for (JsonSubTypes.Type each : listed == null ? new JsonSubTypes.Type[0] : listed.value()) {
            collect(each.value(), each.name().isEmpty() ? nameOf(each.value()) : each.name(), names);
        }
        for (Class<?> each : type.isSealed() ? type.getPermittedSubclasses() : new Class<?>[0]) {
            collect(each, nameOf(each), names);
        }
        JsonDeserialize read = type.getAnnotation(JsonDeserialize.class);
        if (read != null && type.isAssignableFrom(read.as())) {
            collect(read.as(), nameOf(read.as()), names);
        }
    }

    private static String nameOf(Class<?> type) {
        JsonTypeName given = type.getAnnotation(JsonTypeName.class);
        return given == null || given.value().isEmpty() ? type.getSimpleName() : given.value();
    }

    @Override
    public void write(Object value, ByteWriter out, int depth) {
        String name = names.get(value instanceof Enum<?> constant ? constant.getDeclaringClass() : value.getClass());
        if (name == null) {
            throw Storers.notDeclared(value, declared.getRawClass());
        }
        Wire.putText(name, out);
        Storers.known(cases, name).write(value, out, depth);
    }

    @Override
    public Object read(ByteBuffer in, int depth) {
        return Storers.known(cases, Wire.text(in)).read(in, depth);
    }

    @Override
    public boolean isFaithful(Set<Slot> seen) {
        return cases.values().stream().allMatch(one -> one.isFaithful(seen));
    }

    @Override
    public Form form(Set<String> seen) {
        String id = "stored." + declared.toCanonical();
        if (!seen.add(id)) {
            return Form.repeat(id);
        }
        Map<String, Form.Part> parts = new TreeMap<>();
        cases.forEach(
                (name, one) -> parts.put(name, new Form.Part(name, one.form(seen), Form.Addition.WITHIN_A_STAGE)));
        Form.Part only = parts.size() == 1 ? parts.get("") : null;
        return only == null
                ? Form.named(id, "one of", parts)
                : new Form(
                        only.form().kind(),
                        only.form().parts(),
                        id,
                        List.copyOf(only.form().flaws()));
    }
}
