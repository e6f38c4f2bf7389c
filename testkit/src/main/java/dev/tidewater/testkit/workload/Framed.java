package dev.tidewater.testkit.workload;

import com.google.protobuf.Int64Value;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;

/// Writes and reads the records of [SchemasJob]'s producers and consumers, with no codec of Tidewater's.
public final class Framed {
    /// The file of [#number], in which its message is the second.
    public static final String NUMBERS_PROTO =
            "syntax = \"proto3\";\nmessage Other { string text = 1; }\nmessage Int64Value { int64 value = 1; }\n";

    private static final int HEADER_BYTES = 5;

    private Framed() {}

    /// A schema that can be read as [SchemasJob#READING], but whose bytes mean something else under any other edition.
    public static Schema readingIn(int edition) {
        SchemaBuilder.FieldAssembler<Schema> fields =
                SchemaBuilder.record("Reading").fields();
        for (int i = 0; i < edition % 4; i++) {
            fields = fields.nullableInt("before" + i, 7);
        }
        fields = edition % 2 == 0 ? fields.requiredLong("amount") : fields.requiredInt("amount");
        return fields.nullableString("note" + edition, "x")
                .requiredLong("dueMs")
                .endRecord();
    }

    public static byte[] reading(int id, Schema schema, int amount, long dueMs) {
        return avro(
                id,
                new GenericRecordBuilder(schema)
                        .set("amount", amount)
                        .set("dueMs", dueMs)
                        .build());
    }

    public static byte[] avro(int id, GenericRecord record) {
        ByteArrayOutputStream out = headed(id);
        try {
            new GenericDatumWriter<>(record.getSchema())
                    .write(record, EncoderFactory.get().directBinaryEncoder(out, null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return out.toByteArray();
    }

    public static byte[] number(int id, long value) {
        ByteArrayOutputStream out = headed(id);
        out.writeBytes(new byte[] {2, 2}); // One level, and the index 1.
        out.writeBytes(Int64Value.of(value).toByteArray());
        return out.toByteArray();
    }

    private static ByteArrayOutputStream headed(int id) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.writeBytes(ByteBuffer.allocate(HEADER_BYTES).putInt(1, id).array());
        return out;
    }

    public static int idOf(byte[] record) {
        return ByteBuffer.wrap(record).getInt(1);
    }

    /// Reads a record by the schema that it was written with.
    public static GenericRecord read(byte[] record, Schema schema) {
        try {
            return new GenericDatumReader<GenericRecord>(schema)
                    .read(
                            null,
                            DecoderFactory.get()
                                    .binaryDecoder(record, HEADER_BYTES, record.length - HEADER_BYTES, null));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
