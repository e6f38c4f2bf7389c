package dev.tidewater.api;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.Map;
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

/// Avro's binary encoding, with map entries in order. The bytes mean nothing under another schema, so the type
/// carries the schema's fingerprint.
final class AvroCodec<T> implements Codec<T> {
    private final String type;
    private final DatumReader<T> reader;
    private final DatumWriter<T> writer;

    AvroCodec(Schema schema, GenericData model) {
        type = "avro<%s, %016x>".formatted(schema.getFullName(), SchemaNormalization.parsingFingerprint64(schema));
        reader = Flow.erase(model.createDatumReader(schema));
        writer = new SortingWriter<>(schema, model instanceof SpecificData specific ? specific : SpecificData.get());
    }

    @Override
    public String type() {
        return type;
    }

    @Override
    public void encode(T value, ByteWriter out) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try {
            writer.write(value, EncoderFactory.get().directBinaryEncoder(bytes, null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        out.putBytes(bytes.toByteArray());
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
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
