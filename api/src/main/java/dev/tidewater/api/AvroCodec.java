package dev.tidewater.api;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.tidewater.internal.graph.Rules;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.SchemaNormalization;
import org.apache.avro.generic.GenericData;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.specific.SpecificData;

/// Avro's binary encoding, with map entries in order. The bytes mean nothing under another schema, so the type
/// carries the schema's fingerprint, and the logical types that this leaves out.
final class AvroCodec<T> implements Codec<T> {
    private final String type;
    private final boolean isStored;
    private final DatumReader<T> reader;
    private final Schema schema;
    /// That of the bytes which it reads.
    private final Schema written;

    private final boolean resolves;
    private final SpecificData writing;
    private final GenericData model;

    private final int rules;
    /// Release 0.1.0 stored what an exact reader refuses. Replays under the rules between have to refuse it again.
    private final boolean readsExactly;
    private final AvroNesting nesting;
    private final boolean findsKeysByText;
    private final Set<String> textClasses;

    AvroCodec(Schema schema, GenericData model) {
        this(schema, schema, model, Rules.ofCaller(), false);
    }

    private AvroCodec(Schema schema, Schema written, GenericData model, int rules, boolean isStored) {
        this.model = model;
        this.isStored = isStored;

        this.rules = rules;
        readsExactly = !isStored || (rules > Rules.FIRST && rules < Rules.FIFTH);
        this.schema = schema;
        this.written = written;
        resolves = !written.equals(schema);
        type = typeOf(schema);
        findsKeysByText = rules >= Rules.SIXTH && AvroMaps.occurIn(schema);
        nesting = new AvroNesting(schema);
        textClasses =
                model instanceof SpecificData && rules >= Rules.FOURTH ? AvroTrust.textClassesOf(schema) : Set.of();
        GenericData reading = model instanceof SpecificData generated && rules >= Rules.FOURTH
                ? AvroDecimals.asDeclared(generated, schema)
                : model;
        reader = Erasure.erase(reading.createDatumReader(written, schema));
        writing = model instanceof SpecificData specific ? specific : SpecificData.get();
    }

    private static String typeOf(Schema schema) {
        StringBuilder logical = new StringBuilder();
        describeLogicalTypes(schema, "", new HashSet<>(), logical);
        return "avro<%s, %016x%s>"
                .formatted(schema.getFullName(), SchemaNormalization.parsingFingerprint64(schema), logical);
    }

    /// They give a number its unit or scale.
    private static void describeLogicalTypes(Schema schema, String path, Set<String> seen, StringBuilder out) {
        String unit = AvroUnits.of(schema);
        if (unit != null) {
            out.append(", ").append(path).append(": ").append(unit);
        }
        switch (schema.getType()) {
            case RECORD -> {
                if (seen.add(schema.getFullName())) {
                    schema.getFields()
                            .forEach(field ->
                                    describeLogicalTypes(field.schema(), path + "." + field.name(), seen, out));
                }
            }
            case ARRAY -> describeLogicalTypes(schema.getElementType(), path, seen, out);
            case MAP -> describeLogicalTypes(schema.getValueType(), path, seen, out);
            case UNION -> schema.getTypes().forEach(branch -> describeLogicalTypes(branch, path, seen, out));
            default -> {}
        }
    }

    static <T> AvroCodec<T> generated(Class<T> type) {
        SpecificData model = SpecificData.getForClass(type);
        Schema schema = model.getSchema(type);
        AvroTrust.addGeneratedClassesOf(schema);
        return new AvroCodec<>(schema, model);
    }

    @Override
    public String type() {
        return type;
    }

    /// A stored record is compared field by field, so that it can gain some. See [AvroDefaults].
    @Override
    public Form storedForm() {
        if (!isStored || schema.getType() != Schema.Type.RECORD) {
            return Form.of(type);
        }
        Map<String, Form.Part> parts = new TreeMap<>();
        for (Schema.Field field : schema.getFields()) {
            parts.put(
                    "place " + (field.pos() + 1),
                    new Form.Part(
                            field.name(),
                            Form.of(typeOf(field.schema()) + " " + field.name()),
                            mayGainFields() && field.hasDefaultValue()
                                    ? Form.Addition.BY_DEFAULT
                                    : Form.Addition.NOWHERE));
        }
        return new Form("avro " + schema.getFullName(), parts, null, List.of());
    }

    @Override
    public Codec<T> forUse(Use use) {
        return isStored == (use == Use.STORED) ? this : new AvroCodec<>(schema, written, model, rules, !isStored);
    }

    Schema schema() {
        return schema;
    }

    /// A codec that reads the bytes of another schema as values of this one.
    AvroCodec<T> readingFrom(Schema other) {
        return new AvroCodec<>(schema, other, model, rules, isStored);
    }

    @Override
    public void encode(T value, ByteWriter out) {
        int from = out.length();
        boolean needsCheck = AvroNesting.withStack(() -> {
            out.truncate(from);
            return write(value, out);
        });
        if (needsCheck && rules >= Rules.FOURTH) {
            checkReadable(out, from);
        }
    }

    private void checkReadable(ByteWriter out, int from) {
        try {
            AvroBytes.check(schema, out.array(), from, out.length() - from);
        } catch (IOException e) {
            throw new IllegalArgumentException("the value could not be read again: " + e.getMessage(), e);
        }
    }

    /// Returns [AvroWriter#mayBeUnreadable].
    private boolean write(T value, ByteWriter out) {
        AvroWriter<T> writer = new AvroWriter<>(schema, writing, rules, isStored);
        try {
            writer.write(value, new AvroEncoder(out));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return writer.mayBeUnreadable();
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        if (!readsExactly) {
            nesting.check(bytes, offset, length);
        }
        return AvroNesting.withStack(() -> AvroTrust.with(textClasses, () -> readWithDefaults(bytes, offset, length)));
    }

    private T readWithDefaults(byte[] bytes, int offset, int length) {
        try {
            return read(bytes, offset, length);
        } catch (IllegalArgumentException e) {
            if (!mayGainFields()) {
                throw e;
            }
            byte[] whole = AvroDefaults.complete(schema, bytes, offset, length).orElseThrow(() -> e);
            return read(whole, 0, whole.length);
        }
    }

    /// Under earlier rules, a node of an earlier release may run the version too.
    private boolean mayGainFields() {
        return isStored && rules >= Rules.FIFTH;
    }

    private T read(byte[] bytes, int offset, int length) {
        BinaryDecoder in = DecoderFactory.get().binaryDecoder(bytes, offset, length, null);
        try {
            int entries = readsExactly ? AvroBytes.check(written, bytes, offset, length) : 0;
            T value = reader.read(null, in);
            if (!in.isEnd()) {
                throw new IOException("bytes are left over");
            }
            // Two texts may give one key of a `java-key-class`, such as 7 and 007.
            if (entries > 1 && !textClasses.isEmpty() && !resolves) {
                ByteWriter kept = new ByteWriter();
                write(value, kept);
                if (AvroBytes.check(schema, kept.array(), 0, kept.length()) != entries) {
                    throw new IOException("a map has a key twice");
                }
            }
            return findsKeysByText ? Erasure.erase(requireNonNull(AvroMaps.byText(schema, value))) : value;
        } catch (IOException | AvroRuntimeException | IllegalArgumentException e) {
            if (!readsExactly) {
                throw e instanceof IllegalArgumentException own
                        ? own
                        : new IllegalArgumentException("not an " + type + ": " + e, e);
            }
            String reason = "not an " + type + ": " + requireNonNullElse(e.getMessage(), e);
            throw Unreadable.because(reason, e, bytes, offset, length);
        }
    }
}
