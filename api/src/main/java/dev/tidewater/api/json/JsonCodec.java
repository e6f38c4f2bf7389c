package dev.tidewater.api.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Form;
import dev.tidewater.api.Unreadable;
import dev.tidewater.api.Use;
import dev.tidewater.api.fields.Fields;
import dev.tidewater.internal.graph.FormerJson;
import dev.tidewater.internal.graph.JsonUses;
import dev.tidewater.internal.graph.Rules;
import dev.tidewater.internal.graph.StoredJson;
import dev.tidewater.internal.graph.TopicCodecs;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// JSON whose bytes depend on the value alone. What only the job reads back is stored as [Fields] instead.
public final class JsonCodec<T> implements Codec<T> {
    /// @param mayBeStored whether a job's own codec may keep the bytes in a key or in state
    private record Variant(int rules, @Nullable Use use, boolean mayBeStored, boolean hasPlainSets, FormerJson former) {
        Variant with(Use other) {
            boolean mayBeOwn = other == Use.SOURCE || (other == Use.SINK && former != FormerJson.NONE);
            return new Variant(rules, other, mayBeOwn && !TopicCodecs.isAsked(), hasPlainSets, former);
        }
    }

    /// Describing a class is slow, and a function may ask for a codec on every call.
    private static final ClassValue<Map<Variant, Codec<?>>> MADE = new ClassValue<>() {
        @Override
        protected Map<Variant, Codec<?>> computeValue(Class<?> type) {
            return new ConcurrentHashMap<>();
        }
    };

    private final Class<T> valueClass;
    private final Variant variant;

    private final Form form;
    private final ObjectReader reader;
    private final ObjectWriter writer;
    private final ObjectWriter ofSubclasses;
    private final @Nullable WholeKeys keys;
    private final @Nullable WithheldFields withheld;

    /// What writing would lose. No job's definition checks a codec with no known use, such as one inside another.
    private final List<String> losses;

    public static <T> Codec<T> of(Class<T> valueClass) {
        return of(
                valueClass,
                new Variant(Rules.ofCaller(), null, true, StoredJson.hasPlainSets(), FormerJson.ofCaller()));
    }

    @SuppressWarnings("unchecked")
    private static <T> Codec<T> of(Class<T> valueClass, Variant variant) {
        Map<Variant, Codec<?>> made = MADE.get(valueClass);
        if (!made.containsKey(variant)) {
            made.putIfAbsent(
                    variant,
                    variant.use == Use.STORED ? stored(valueClass, variant) : new JsonCodec<>(valueClass, variant));
        }
        Codec<T> codec = (Codec<T>) requireNonNull(made.get(variant));
        JsonUses.note(valueClass, variant.use, codec instanceof JsonCodec<T> json ? json.losses : List.of());
        return codec;
    }

    private static <T> Codec<T> stored(Class<T> valueClass, Variant variant) {
        return new FieldsCodec<>(
                valueClass,
                new Fields(valueClass, variant.rules),
                variant.rules >= Rules.SIXTH,
                use -> of(valueClass, variant.with(use)));
    }

    private JsonCodec(Class<T> valueClass, Variant variant) {
        this.valueClass = valueClass;
        this.variant = variant;
        JsonForms forms = new JsonForms(variant.use, false);
        form = forms.of(valueClass).with(forms.flawsIn(variant.use));
        losses = variant.use == null ? forms.flaws.losses() : List.of();
        boolean mayBeFormerKey = variant.mayBeStored && variant.former != FormerJson.NONE;
        ObjectMapper mapper = Mappers.of(
                        variant.rules, variant.use, mayBeFormerKey ? FormerJson.KEYS_AND_TOPICS : variant.former)
                .get(valueClass);
        // A date that may be stored stays the number that it has always been.
        ObjectWriter untyped =
                variant.mayBeStored ? mapper.writer(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS) : mapper.writer();
        if (variant.hasPlainSets) {
            untyped = untyped.withAttribute(FixedOrder.PLAIN_SETS, true);
        }
        reader = variant.mayBeStored
                ? mapper.readerFor(valueClass).withAttribute(ExactDates.IN_MILLISECONDS, true)
                : mapper.readerFor(valueClass);
        writer = untyped.forType(valueClass);
        boolean isKey = variant.use == Use.KEY;
        boolean goesByDeclared = variant.rules < Rules.SIXTH || isKey || namesItsCases(mapper);
        boolean withholds = !goesByDeclared && (mayBeFormerKey || variant.former == FormerJson.KEYS_AND_TOPICS);
        ofSubclasses = goesByDeclared || withholds ? writer : untyped;
        withheld = withholds ? new WithheldFields(mapper, valueClass, mayBeFormerKey) : null;
        keys = variant.rules >= Rules.SIXTH && isKey ? new WholeKeys(valueClass, forms.flaws) : null;
    }

    /// If so, the declared class's writer goes by each value's own class. Otherwise it writes only its own fields.
    private boolean namesItsCases(ObjectMapper mapper) {
        return JsonForms.typeInfoOf(mapper.getSerializationConfig().introspectClassAnnotations(valueClass), null)
                != null;
    }

    @Override
    public String type() {
        return form.toString();
    }

    @Override
    public Form storedForm() {
        return StoredJson.isAsked() ? JsonForms.ofFirstRelease(valueClass, variant.use, false) : form;
    }

    @Override
    public Codec<T> forUse(Use use) {
        return of(valueClass, variant.with(use));
    }

    @Override
    public void encode(T value, ByteWriter out) {
        if (!losses.isEmpty()) {
            throw new IllegalArgumentException(String.join("; ", losses));
        }
        try {
            byte[] bytes =
                    (value == null || value.getClass() == valueClass ? writer : ofSubclasses).writeValueAsBytes(value);
            if (keys != null && value != null) {
                keys.check(value, bytes, reader, writer);
            }
            if (withheld != null && value != null && value.getClass() != valueClass) {
                withheld.note(value.getClass());
            }
            out.putBytes(bytes);
        } catch (IOException e) {
            throw new IllegalArgumentException("cannot be written as JSON: " + JsonReasons.of(e), e);
        }
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        T value;
        try {
            value = reader.readValue(bytes, offset, lengthOfText(bytes, offset, length));
        } catch (IOException e) {
            throw Unreadable.because("not the expected JSON: " + JsonReasons.of(e), e, bytes, offset, length);
        }
        if (value == null) {
            throw new IllegalArgumentException("the JSON value is null");
        }
        return value;
    }

    /// Leaves out the NUL that ends a C string, and those that fill up its buffer. UTF-16 and UTF-32 have others too.
    private int lengthOfText(byte[] bytes, int offset, int length) {
        if (variant.rules < Rules.FIFTH || length < 2 || bytes[offset + length - 1] != 0) {
            return length;
        }
        int end = length;
        while (end > 0 && bytes[offset + end - 1] == 0) {
            end--;
        }
        boolean isUtf8 = IntStream.range(offset, offset + Math.min(end, 2))
                .noneMatch(at -> bytes[at] == 0 || bytes[at] == (byte) 0xff);
        return isUtf8 ? end : length;
    }
}
