package dev.tidewater.api.graph;

import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Form;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.time.temporal.Temporal;
import java.time.temporal.TemporalAmount;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/// Finds out what a job's functions make of some stored numbers and texts, so that an upgrade can compare that.
public final class Readings {
    private static final ScopedValue<Boolean> IS_ASKED = ScopedValue.newInstance();

    private static final List<Integer> NUMBERS = List.of(0, 1, 2, 3, 4, 5, 6, 7, 450, -450, 86_400);
    private static final List<String> TEXTS = List.of("1", "450", "4.5", "Ab", "1,2", "1:2", "1 2", "2020-01-02");
    private static final Form.Reading UNKNOWN = new Form.Reading("", "", false, null);

    private Readings() {}

    /// Forms have readings only if they are made in here, so that merely defining a job calls none of its functions.
    static <T> T taken(Supplier<T> work) {
        return ScopedValue.where(IS_ASKED, true).call(work::get);
    }

    /// The form of a codec that is built on one with this form.
    public static <T> Form of(Codec<T> codec, Form stored) {
        if (!IS_ASKED.isBound()) {
            return stored;
        }
        Map<String, Form.Reading> readings = new TreeMap<>();
        samplesOf(stored.kind()).forEach((sample, bytes) -> readings.put(sample.toString(), read(codec, bytes)));
        return new Form(stored.kind(), stored.parts(), stored.id(), stored.flaws(), readings);
    }

    /// Says how one sample reads differently, or gives null. Values of different types can be compared only if each
    /// is one number.
    static @Nullable String difference(Form old, Form next) {
        for (Object sample : samplesOf(old.kind()).keySet()) {
            Form.Reading plain = describe(sample, true);
            Form.Reading before = old.readings().getOrDefault(sample.toString(), plain);
            Form.Reading after = next.readings().getOrDefault(sample.toString(), plain);
            boolean differs = before.type().equals(after.type())
                    ? !before.text().equals(after.text())
                    : before.number() != null
                            && after.number() != null
                            && !before.number().equals(after.number());
            if (before.isWrittenSo() && differs) {
                return "would read a stored %s as %s, which was %s".formatted(sample, after.text(), before.text());
            }
        }
        return null;
    }

    private static Map<Object, byte[]> samplesOf(String kind) {
        Map<Object, byte[]> samples = new TreeMap<>();
        switch (kind) {
            case "long" -> NUMBERS.forEach(n -> samples.put((long) n, Codecs.encode(Codecs.longs(), (long) n)));
            case "int" -> NUMBERS.forEach(n -> samples.put(n, Codecs.encode(Codecs.ints(), n)));
            case "string" -> TEXTS.forEach(text -> samples.put(text, Codecs.encode(Codecs.strings(), text)));
            default -> {}
        }
        return samples;
    }

    private static <T> Form.Reading read(Codec<T> codec, byte[] bytes) {
        try {
            T value = Codecs.decode(codec, bytes);
            return describe(value, Arrays.equals(Codecs.encode(codec, value), bytes));
        } catch (RuntimeException | AssertionError | LinkageError _) {
            return UNKNOWN;
        }
    }

    /// Only what is known to have a fixed text shows. A record goes by its components' names, in any order.
    private static Form.Reading describe(@Nullable Object value, boolean isWrittenSo) {
        if (value instanceof Enum<?> constant) {
            return new Form.Reading("enum", constant.name(), isWrittenSo, null);
        } else if (value instanceof Record) {
            Map<String, Form.Reading> parts = new TreeMap<>();
            for (RecordComponent component : value.getClass().getRecordComponents()) {
                parts.put(component.getName(), describe(get(component.getAccessor(), value), isWrittenSo));
            }
            List<String> types = new ArrayList<>();
            List<String> texts = new ArrayList<>();
            parts.forEach((name, part) -> {
                types.add(name + " " + part.type());
                texts.add(name + "=" + part.text());
            });
            Double number = parts.size() == 1 ? parts.values().iterator().next().number() : null;
            return new Form.Reading(types.toString(), texts.toString(), isWrittenSo, number);
        }
        boolean isKnown = value instanceof Number
                || value instanceof String
                || value instanceof Boolean
                || value instanceof Temporal
                || value instanceof TemporalAmount;
        return value != null && isKnown && value.getClass().getModule().isNamed()
                ? new Form.Reading(
                        value.getClass().getName(),
                        value.toString(),
                        isWrittenSo,
                        value instanceof Number number ? Double.valueOf(number.toString()) : null)
                : UNKNOWN;
    }

    private static @Nullable Object get(Method accessor, Object record) {
        try {
            accessor.setAccessible(true);
            return accessor.invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
