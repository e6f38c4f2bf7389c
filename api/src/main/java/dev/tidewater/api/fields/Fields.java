package dev.tidewater.api.fields;

import com.fasterxml.jackson.databind.JavaType;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Form;
import dev.tidewater.internal.graph.Rules;
import java.lang.reflect.Modifier;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/// Stores objects of one class so that they come back as they were: every field, each number's class and scale, and
/// each collection's order. JSON has no way to say some of that.
public final class Fields {
    private final Slot root;
    /// Writes as the rules before the fourth did: it drops more fields, and takes any collection.
    private final Slot earlier;
    /// See [Storers#isBlind].
    private final Slot blind;

    private final boolean isExact;
    /// See [#checkComesBack]. It takes longer than the write itself.
    private final boolean needsCheck;

    /// @param rules the number of the [Rules] by which it writes. It reads what any have written.
    public Fields(Class<?> type, int rules) {
        root = new Storers(Math.max(rules, Rules.FOURTH), false).slotFor(type);
        earlier = new Storers(Rules.FOURTH - 1, false).slotFor(type);
        blind = new Storers(Math.max(rules, Rules.FOURTH), true).slotFor(type);
        isExact = rules >= Rules.FOURTH;
        needsCheck = isExact && !root.isFaithful(new HashSet<>());
    }

    /// Whether a field of this type holds a value, unlike a lock, a logger or a way back to what holds its owner.
    public static boolean isData(JavaType type, Class<?> owner) {
        Set<String> met = new HashSet<>();
        return !type.isJavaLangObject()
                && new Storers(Rules.SIXTH, false)
                        .slotFor(type)
                        .form(met)
                        .flaws()
                        .isEmpty()
                && !met.contains("stored." + owner.getName());
    }

    /// Such as a `LinkedHashMap` that drops its eldest entry, which a plain one would not go on doing.
    public static boolean altersAJdkClass(Class<?> type) {
        Class<?> base = Storers.jdkBaseOf(type);
        return base != type && base != Object.class && !Modifier.isAbstract(base.getModifiers());
    }

    /// The same by any rules. A flaw that only the later ones find is tolerated.
    public Form form() {
        Form form = root.form(new HashSet<>());
        List<Form.Flaw> refused = earlier.form(new HashSet<>()).flaws();
        return Form.around("fields", withoutFlaws(form))
                .with(refused)
                .with(form.flaws().stream()
                        .filter(flaw -> !refused.contains(flaw))
                        .map(flaw -> new Form.Flaw(flaw.text(), true))
                        .toList());
    }

    private static Form withoutFlaws(Form form) {
        Map<String, Form.Part> parts = new TreeMap<>(form.parts());
        parts.replaceAll((_, part) -> new Form.Part(part.label(), withoutFlaws(part.form()), part.addition()));
        return new Form(form.kind(), parts, form.id(), List.of());
    }

    /// Appends a value.
    ///
    /// @throws IllegalArgumentException if the value would not come back as it is
    public void write(Object value, ByteWriter out) {
        int from = out.length();
        (isExact ? root : earlier).write(Objects.requireNonNull(value), out, 0);
        if (needsCheck) {
            checkComesBack(value, out, from);
        }
    }

    /// Reading runs the job's code: records' constructors, and the comparisons of sets and maps.
    private void checkComesBack(Object value, ByteWriter out, int from) {
        int length = out.length() - from;
        ByteWriter again = new ByteWriter();
        Object back = read(out.array(), from, length);
        root.write(back, again, 0);
        if (Arrays.equals(out.array(), from, from + length, again.array(), 0, again.length())) {
            return;
        }
        boolean isSame = again.length() == length;
        for (int i = 0; isSame && i < length; i++) {
            byte given = out.array()[from + i];
            // A library's view may wrap a set or map that has no order, which hides that its stand-in has none.
            isSame = given == again.array()[i]
                    || (given == Arrangement.NONE.tag && again.array()[i] == Arrangement.INSERTED.tag);
        }
        // Such views change places in a set that is sorted by its elements' bytes.
        if (!isSame && !Arrays.equals(blindly(value), blindly(back))) {
            throw new IllegalArgumentException(
                    ("this %s would come back changed. A record's constructor runs at each read,"
                                    + " so it must leave its own values as they are, and a set's elements must stay apart")
                            .formatted(value.getClass().getSimpleName()));
        }
    }

    private byte[] blindly(Object value) {
        ByteWriter out = new ByteWriter();
        blind.write(value, out, 0);
        return out.toArray();
    }

    public Object read(byte[] bytes, int offset, int length) {
        ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
        try {
            Object value = root.read(in, 0);
            if (value == null || in.hasRemaining()) {
                throw new IllegalArgumentException("these bytes are no stored value");
            }
            return value;
        } catch (BufferUnderflowException e) {
            throw new IllegalArgumentException("the stored value is cut short", e);
        }
    }
}
