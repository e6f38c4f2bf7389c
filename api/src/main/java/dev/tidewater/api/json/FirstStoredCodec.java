package dev.tidewater.api.json;

import static java.util.Objects.requireNonNull;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Form;
import dev.tidewater.api.Nesting;
import dev.tidewater.api.Use;
import dev.tidewater.api.fields.Fields;
import dev.tidewater.api.fields.Sameness;
import dev.tidewater.api.graph.Rules;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/// State and values between stages in a job of the first edition, which began by storing them as JSON. It reads both
/// that and [Fields], so a value of [PlainClasses] changes over when it is next put. Any other goes on as JSON, since
/// [Fields] calls no setter or creator, and makes two copies of an object that is reached twice.
///
/// @param triesFields whether a value that [Fields] refuses is rejected, unless its JSON is exact
record FirstStoredCodec<T>(Codec<T> json, Codec<T> fields, boolean triesFields, boolean writesFields)
        implements Codec<T> {
    static <T> Codec<T> of(Codec<T> json, FieldsCodec<T> fields, int rules) {
        boolean triesFields =
                rules >= Rules.FOURTH && fields.fields().transients().isEmpty();
        return new FirstStoredCodec<>(
                json,
                fields,
                triesFields,
                triesFields && PlainClasses.areAll(fields.fields().types()));
    }

    @Override
    public String type() {
        return json.type();
    }

    /// An upgrade has to fit both kinds of bytes.
    @Override
    public Form storedForm() {
        Form form = json.storedForm();
        Map<String, Form.Part> parts = new TreeMap<>(form.parts());
        parts.put(
                "a class that can be stored field by field",
                new Form.Part("", fields.storedForm(), Form.Addition.WITHIN_A_STAGE));
        return new Form(form.kind(), parts, form.id(), form.flaws());
    }

    @Override
    public Codec<T> forUse(Use use) {
        return json.forUse(use);
    }

    @Override
    public void encode(T value, ByteWriter out) {
        if (!triesFields) {
            json.encode(value, out);
            return;
        }
        int from = out.length();
        try {
            fields.encode(value, out);
        } catch (IllegalArgumentException refusal) {
            out.truncate(from);
            out.putBytes(exactJson(value, !writesFields && isTooDeep(refusal)).orElseThrow(() -> refusal));
            return;
        }
        if (!writesFields) {
            out.truncate(from);
            json.encode(value, out);
        }
    }

    /// A link to a parent says nothing about a value's maps, which are sorted as in any class that stays JSON.
    private static boolean isTooDeep(IllegalArgumentException refusal) {
        return String.valueOf(refusal.getMessage())
                .contains(String.valueOf(Nesting.tooDeep(Nesting.LIMIT).getMessage()));
    }

    /// A setter or creator may restore what [Fields] cannot store, such as a comparator. Only the value shows that.
    private Optional<byte[]> exactJson(T value, boolean ignoresMapOrder) {
        try {
            byte[] bytes = Codecs.encode(json, value);
            return Sameness.holds(requireNonNull(value), requireNonNull(Codecs.decode(json, bytes)), ignoresMapOrder)
                    ? Optional.of(bytes)
                    : Optional.empty();
        } catch (IllegalArgumentException | UncheckedIOException _) {
            return Optional.empty();
        }
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        return (length > 0 && bytes[offset] == Fields.FIRST_BYTE ? fields : json).decode(bytes, offset, length);
    }
}
