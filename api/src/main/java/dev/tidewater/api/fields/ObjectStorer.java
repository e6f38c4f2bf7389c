package dev.tidewater.api.fields;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonBackReference;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.databind.JavaType;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Default;
import dev.tidewater.api.Form;
import dev.tidewater.api.Nesting;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Stores each field of a record or class that is not static or transient, by name, whatever its visibility. Getters
/// and setters play no part.
final class ObjectStorer implements Storer {
    /// @param component its place in a record's constructor
    private record Member(Field field, JavaType type, Slot slot, int component) {
        boolean hasDefault() {
            return field.isAnnotationPresent(Default.class);
        }

        /// Sets it in an object, or among the arguments for a record.
        void set(@Nullable Object object, @Nullable Object[] arguments, @Nullable Object value)
                throws IllegalAccessException {
            if (object == null) {
                arguments[component] = value;
            } else {
                field.set(object, value);
            }
        }
    }

    private final Class<?> type;
    private final Constructor<?> constructor;
    private final Map<String, Member> members;
    private final List<Field> dropped;
    /// The members as they are written, each with its name's bytes.
    private final Member[] inOrder;

    private final byte[][] names;
    private final @Nullable Object[] absentArguments;

    private ObjectStorer(Class<?> type, Constructor<?> constructor, Map<String, Member> members, List<Field> dropped) {
        this.dropped = dropped;
        this.type = type;
        this.constructor = constructor;
        this.members = members;
        this.inOrder = members.values().toArray(Member[]::new);
        this.names = members.keySet().stream().map(Wire::bytesOf).toArray(byte[][]::new);
        this.absentArguments = Instances.absentArguments(constructor);
    }

    static Storer of(JavaType type, Storers storers) {
        Class<?> raw = type.getRawClass();
        List<String> components = raw.isRecord()
                ? Arrays.stream(raw.getRecordComponents())
                        .map(RecordComponent::getName)
                        .toList()
                : List.of();
        Constructor<?> constructor = Instances.constructorOf(raw);
        Map<String, Member> members = new TreeMap<>();
        List<Member> ignored = new ArrayList<>();
        for (JavaType owner = type; owner != null; owner = owner.getSuperClass()) {
            for (Field field : instanceFields(owner.getRawClass())) {
                if (field.isSynthetic()) {
                    return new Unstorable(raw, "it holds on to what encloses it. Make it a static class");
                } else if (field.isAnnotationPresent(JsonBackReference.class)
                        || raw.isAnnotationPresent(JsonIdentityInfo.class)) {
                    return new Unstorable(
                            raw, "its objects may refer to each other in a circle. Refer to them by an id");
                } else if (!field.trySetAccessible()) {
                    return new Unstorable(raw, "it extends a class of the JDK. Do without that, " + Storers.USE_MAPPED);
                } else if (Modifier.isTransient(field.getModifiers())) {
                    if (constructor == null) {
                        return new Unstorable(
                                raw,
                                "nothing would set its transient field '%s'. Give it a constructor with no arguments"
                                        .formatted(field.getName()));
                    }
                    continue;
                }
                JavaType fieldType = storers.types.resolveMemberType(field.getGenericType(), owner.getBindings());
                if (field.isAnnotationPresent(JsonIgnore.class) && wasDropped(fieldType)) {
                    if (storers.isExact) {
                        ignored.add(new Member(
                                field,
                                fieldType,
                                storers.slotFor(field, fieldType),
                                components.indexOf(field.getName())));
                    }
                    continue;
                }
                Member member = new Member(
                        field, fieldType, storers.slotFor(field, fieldType), components.indexOf(field.getName()));
                if (members.put(Storers.nameOf(field), member) != null) {
                    return new Unstorable(
                            raw, "two of its fields are named '%s'. Rename one".formatted(Storers.nameOf(field)));
                }
            }
        }
        List<Field> dropped = new ArrayList<>();
        for (Member member : ignored) {
            if (member.slot.isUnstorable() || members.putIfAbsent(Storers.nameOf(member.field), member) != null) {
                dropped.add(member.field);
            }
        }
        return new ObjectStorer(
                raw, constructor == null ? Instances.blankConstructorOf(raw) : constructor, members, dropped);
    }

    static List<Field> instanceFields(Class<?> type) {
        List<Field> fields = new ArrayList<>(List.of(type.getDeclaredFields()));
        fields.removeIf(field -> Modifier.isStatic(field.getModifiers()));
        return fields;
    }

    /// The earlier rules took a field of such a type with `@JsonIgnore` for a logger or a lock. A job that has one
    /// which cannot be stored goes on without it, as long as that loses nothing.
    private static boolean wasDropped(JavaType type) {
        Class<?> raw = type.getRawClass();
        boolean isData = Scalar.of(raw) != null || raw.isEnum() || type.isContainerType() || raw == Optional.class;
        return !isData && (Storers.isOfJdk(raw) || (type.isAbstract() && !raw.isSealed()));
    }

    @Override
    public void write(Object value, ByteWriter out, int depth) {
        int inside = Nesting.inside(depth);
        out.putVarint(members.size());
        try {
            for (int i = 0; i < inOrder.length; i++) {
                out.putBytes(names[i]);
                inOrder[i].slot.write(inOrder[i].field.get(value), out, inside);
            }
            if (!dropped.isEmpty()) {
                checkLosesNothing(value);
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    /// A field that is left out comes back as the constructor makes it.
    private void checkLosesNothing(Object value) throws IllegalAccessException {
        @Nullable Object[] arguments = absentArguments.clone();
        if (type.isRecord()) {
            for (Member member : members.values()) {
                arguments[member.component] = member.field.get(value);
            }
        }
        Object back = Instances.make(constructor, arguments);
        for (Field field : dropped) {
            if (!Losses.isAsGoodAs(field.get(back), field.get(value))) {
                throw new IllegalArgumentException(flawOfDropped(field).text());
            }
        }
    }

    /// A field that an earlier version did not store gets its [Default], or what the constructor gives it.
    @Override
    public Object read(ByteBuffer in, int depth) {
        int inside = Nesting.inside(depth);
        @Nullable Object[] arguments = absentArguments.clone();
        Object object = type.isRecord() ? null : Instances.make(constructor);
        try {
            int count = Wire.count(in);
            if (count < members.size()) {
                fillAbsent(object, arguments);
            }
            for (int i = 0; i < count; i++) {
                Member member = i < names.length && Wire.passes(in, names[i])
                        ? inOrder[i]
                        : Storers.known(members, Wire.text(in));
                member.set(object, arguments, member.slot.read(in, inside));
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
        return object == null ? Instances.make(constructor, arguments) : object;
    }

    private void fillAbsent(@Nullable Object object, @Nullable Object[] arguments) throws IllegalAccessException {
        for (Member member : members.values()) {
            if (member.hasDefault()) {
                member.set(object, arguments, Defaults.valueOf(member.field, member.type));
            } else if (object != null && member.field.get(object) == null) {
                member.field.set(object, Instances.absent(member.field.getType()));
            }
        }
    }

    @Override
    public boolean isFaithful(Set<Slot> seen) {
        return dropped.isEmpty()
                && (!type.isRecord() || ClassFiles.isImplicit(constructor))
                && members.values().stream().allMatch(member -> member.slot.isFaithful(seen));
    }

    @Override
    public Form form(Set<String> seen) {
        Map<String, Form.Part> parts = new TreeMap<>();

        members.forEach(
                (name, member) -> parts.put(name, new Form.Part(name, member.slot.form(seen), additionOf(member))));
        return new Form("object", parts, null, flawsOfDefaults(parts))
                .with(dropped.stream().map(this::flawOfDropped).toList())
                .with(members.values().stream()
                        .filter(Member::hasDefault)
                        .flatMap(ObjectStorer::flawOfDeclared)
                        .toList());
    }

    private Form.Addition additionOf(Member member) {
        Class<?> fieldType = member.field.getType();
        boolean mayLack = Instances.constructorOf(type) != null
                && (!type.isRecord() || Instances.mayLack(type, member.field.getName(), fieldType));
        return member.hasDefault()
                ? Form.Addition.BY_DEFAULT
                : mayLack ? Form.Addition.IN_STATE : Form.Addition.NOWHERE;
    }

    private static Stream<Form.Flaw> flawOfDeclared(Member member) {
        try {
            member.slot.write(Defaults.valueOf(member.field, member.type), new ByteWriter(), 0);
            return Stream.empty();
        } catch (IllegalArgumentException e) {
            return Stream.of(new Form.Flaw(String.valueOf(e.getMessage()), false));
        }
    }

    private Form.Flaw flawOfDropped(Field field) {
        return new Form.Flaw(
                "field '%s' of %s cannot be stored, and @JsonIgnore has no say in state: make it transient or static"
                        .formatted(field.getName(), type.getSimpleName()),
                false);
    }

    /// What a class starts its fields with, such as a set with a comparator, would make it refuse every value.
    private List<Form.Flaw> flawsOfDefaults(Map<String, Form.Part> parts) {
        String where = "";
        try {
            Object blank = type.isRecord() ? null : Instances.make(constructor);
            for (Map.Entry<String, Member> member : members.entrySet()) {
                if (blank != null
                        && requireNonNull(parts.get(member.getKey()))
                                .form()
                                .flaws()
                                .isEmpty()) {
                    where = " (it is in field '%s' of %s)"
                            .formatted(member.getValue().field.getName(), type.getSimpleName());
                    member.getValue().slot.write(member.getValue().field.get(blank), new ByteWriter(), 0);
                }
            }
            return List.of();
        } catch (IllegalArgumentException | IllegalAccessException | AssertionError e) {
            return List.of(new Form.Flaw(e.getMessage() + where, false));
        }
    }
}
