package dev.tidewater.api;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.SchemaNormalization;
import org.apache.avro.generic.GenericData;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DatumReader;
import org.apache.avro.io.DatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.specific.SpecificData;
import org.apache.avro.specific.SpecificDatumWriter;
import org.apache.avro.util.ClassSecurityValidator;

/// Avro's binary encoding, with map entries in order. The bytes mean nothing under another schema, so the type
/// carries the schema's fingerprint.
final class AvroCodec<T> implements Codec<T> {
    private static final Set<String> TRUSTED = new HashSet<>();

    private final String type;
    private final DatumReader<T> reader;
    private final DatumWriter<T> writer;
    private final AvroNesting nesting;

    AvroCodec(Schema schema, GenericData model) {
        type = "avro<%s, %016x>".formatted(schema.getFullName(), SchemaNormalization.parsingFingerprint64(schema));
        nesting = new AvroNesting(schema);
        reader = Flow.erase(model.createDatumReader(schema));
        writer = new SortingWriter<>(schema, model instanceof SpecificData specific ? specific : SpecificData.get());
    }

    /// Avro makes instances only of classes that the program says it trusts. These are the types that the job's own
    /// compiled schema names; no input can add to them.
    static synchronized <T> AvroCodec<T> generated(Class<T> type) {
        SpecificData model = SpecificData.getForClass(type);
        Schema schema = model.getSchema(type);
        Set<String> names = new HashSet<>();
        collectClassNames(schema, names);
        if (TRUSTED.addAll(names)) {
            ClassSecurityValidator.setGlobal(ClassSecurityValidator.composite(
                    ClassSecurityValidator.getGlobal(), candidate -> names.contains(candidate.getName())));
        }
        return new AvroCodec<>(schema, model);
    }

    private static void collectClassNames(Schema schema, Set<String> names) {
        switch (schema.getType()) {
            case RECORD -> {
                if (names.add(SpecificData.getClassName(schema))) {
                    schema.getFields().forEach(field -> collectClassNames(field.schema(), names));
                }
            }
            case ENUM, FIXED -> names.add(SpecificData.getClassName(schema));
            case ARRAY -> collectClassNames(schema.getElementType(), names);
            case MAP -> collectClassNames(schema.getValueType(), names);
            case UNION -> schema.getTypes().forEach(branch -> collectClassNames(branch, names));
            default -> {}
        }
    }

    @Override
    public String type() {
        return type;
    }

    @Override
    public void encode(T value, ByteWriter out) {
        byte[] bytes = AvroNesting.withStack(() -> write(value));
        nesting.check(bytes, 0, bytes.length);
        out.putBytes(bytes);
    }

    private byte[] write(T value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            writer.write(value, EncoderFactory.get().directBinaryEncoder(bytes, null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        nesting.check(bytes, offset, length);
        return AvroNesting.withStack(() -> read(bytes, offset, length));
    }

    private T read(byte[] bytes, int offset, int length) {
        BinaryDecoder in = DecoderFactory.get().binaryDecoder(bytes, offset, length, null);
        try {
            T value = reader.read(null, in);
            if (!in.isEnd()) {
                throw new IOException("bytes are left over");
            }
            return value;
        } catch (IOException | AvroRuntimeException e) {
            throw new IllegalArgumentException("not an " + type + ": " + e, e);
        }
    }

    private static final class SortingWriter<T> extends SpecificDatumWriter<T> {
        SortingWriter(Schema schema, SpecificData model) {
            super(schema, model);
        }

        @Override
        protected Iterable<Map.Entry<Object, Object>> getMapEntries(Object map) {
            return Flow.<Map<Object, Object>>erase(map).entrySet().stream()
                    .sorted(Comparator.comparing(entry -> entry.getKey().toString()))
                    .toList();
        }
    }
}
