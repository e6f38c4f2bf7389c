package dev.tidewater.api.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Form;
import dev.tidewater.api.Unreadable;
import dev.tidewater.api.Use;
import dev.tidewater.api.fields.Fields;
import dev.tidewater.api.graph.Edition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/// JSON whose bytes depend on the value alone. What only the job reads back is stored as [Fields] instead.
public final class JsonCodec<T> implements Codec<T> {
    private record Variant(Edition edition, @Nullable Use use) {}

    /// Describing a class is slow, and a function may ask for a codec on every call.
    private static final ClassValue<Map<Variant, Codec<?>>> MADE = new ClassValue<>() {
        @Override
        protected Map<Variant, Codec<?>> computeValue(Class<?> type) {
            return new ConcurrentHashMap<>();
        }
    };

    private final Class<T> valueClass;
    private final Edition edition;
    private final Form form;
    private final ObjectReader reader;
    private final ObjectWriter writer;

    /// What writing would lose. No job's definition checks a codec with no known use, such as one inside another.
    private final List<String> losses;

    public static <T> Codec<T> of(Class<T> valueClass) {
        return of(valueClass, Edition.ofCaller(), null);
    }

    @SuppressWarnings("unchecked")
    private static <T> Codec<T> of(Class<T> valueClass, Edition edition, @Nullable Use use) {
        Map<Variant, Codec<?>> made = MADE.get(valueClass);
        Variant variant = new Variant(edition, use);
        if (!made.containsKey(variant)) {
            made.putIfAbsent(
                    variant,
                    use == Use.STORED && edition == Edition.CURRENT
                            ? new Stored<>(valueClass, new Fields(valueClass))
                            : new JsonCodec<>(valueClass, edition, use));
        }
        return (Codec<T>) requireNonNull(made.get(variant));
    }

    private JsonCodec(Class<T> valueClass, Edition edition, @Nullable Use use) {
        this.valueClass = valueClass;
        this.edition = edition;
        ObjectMapper mapper = Mappers.of(edition);
        // What Jackson caches while it is asked about odd types changes how it treats them later.
        ObjectMapper asked = mapper.copy();
        JsonFlaws flaws = new JsonFlaws(asked, edition);
        form = JsonForms.of(valueClass, asked, flaws, use).with(flaws.in(use));
        losses = use == null && edition == Edition.CURRENT ? flaws.losses() : List.of();
        reader = mapper.readerFor(valueClass);
        writer = mapper.writerFor(valueClass);
    }

    @Override
    public String type() {
        return form.toString();
    }

    @Override
    public Form storedForm() {
        return form;
    }

    @Override
    public Codec<T> forUse(Use use) {
        return of(valueClass, edition, use);
    }

    @Override
    public void encode(T value, ByteWriter out) {
        if (!losses.isEmpty()) {
            throw new IllegalArgumentException(String.join("; ", losses));
        }
        try {
            out.putBytes(writer.writeValueAsBytes(value));
        } catch (IOException e) {
            if (edition == Edition.FIRST) {
                throw new UncheckedIOException(e);
            }
            throw new IllegalArgumentException("cannot be written as JSON: " + JsonReasons.of(e), e);
        }
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        T value;
        try {
            value = reader.readValue(bytes, offset, length);
        } catch (IOException e) {
            if (edition == Edition.FIRST) {
                // A job may catch this and send its words on, which a replay must then repeat.
                throw new IllegalArgumentException("not the expected JSON: " + e.getMessage(), e);
            }
            throw Unreadable.because("not the expected JSON: " + JsonReasons.of(e), e, bytes, offset, length);
        }
        if (value == null) {
            throw new IllegalArgumentException("the JSON value is null");
        }
        return value;
    }

    private record Stored<T>(Class<T> valueClass, Fields fields) implements Codec<T> {
        @Override
        public String type() {
            return storedForm().toString();
        }

        @Override
        public Form storedForm() {
            return fields.form();
        }

        @Override
        public Codec<T> forUse(Use use) {
            return of(valueClass, Edition.CURRENT, use);
        }

        @Override
        public void encode(T value, ByteWriter out) {
            fields.write(value, out);
        }

        @Override
        @SuppressWarnings("unchecked") // The class may be primitive, which cannot cast.
        public T decode(byte[] bytes, int offset, int length) {
            return (T) fields.read(bytes, offset, length);
        }
    }
}
