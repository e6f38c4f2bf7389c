package dev.tidewater.api;

import dev.tidewater.internal.graph.KeepsUnknownFields;
import dev.tidewater.internal.registry.SchemaText;
import dev.tidewater.internal.registry.Schemas;
import dev.tidewater.internal.registry.SinkSchema;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/// Confluent's wire format: a zero byte, the id of the writer's schema in four bytes, and the value. Each record costs
/// two look-ups more than its plain codec.
final class FramedCodec<T> implements Codec<T>, KeepsUnknownFields {
    private static final int HEADER_BYTES = 1 + Integer.BYTES;

    private final RegistryCodec<T> declared;
    private final Use use;
    private final Codec<T> plain;
    private final Schemas schemas;
    private final @Nullable SinkSchema written;
    private final Map<Integer, RegistryFormat.Reader<T>> readers = new ConcurrentHashMap<>();

    /// @param written null if it only reads
    FramedCodec(RegistryCodec<T> declared, Use use, Schemas schemas, @Nullable SinkSchema written) {
        this.declared = declared;
        this.use = use;
        this.plain = declared.plain().forUse(use);
        this.schemas = schemas;
        this.written = written;
    }

    @Override
    public String type() {
        return "registry<" + plain.type() + ">";
    }

    @Override
    public Form storedForm() {
        return Form.around("registry", plain.storedForm());
    }

    @Override
    public boolean keepsUnknownFields() {
        return plain instanceof KeepsUnknownFields;
    }

    @Override
    public Codec<T> forUse(Use other) {
        Schemas defining = Schemas.defining();
        return other == use && (defining == null || defining.equals(schemas)) ? this : declared.forUse(other);
    }

    @Override
    public void encode(T value, ByteWriter out) {
        if (written == null) {
            throw new IllegalArgumentException("a " + type() + " has no id to write, since the job only reads it");
        }
        int id = schemas.idOf(written);
        out.putByte(0);
        out.putInt(id);
        declared.format().writePrefix(out);
        plain.encode(value, out);
    }

    @Override
    public T decode(byte[] bytes, int offset, int length) {
        if (length < HEADER_BYTES || bytes[offset] != 0 || bytes[offset + 1] < 0) {
            throw new IllegalArgumentException(
                    "not a " + type() + ": it does not start with a zero byte and a schema id");
        }
        int id = ByteBuffer.wrap(bytes).getInt(offset + 1);
        SchemaText schema = schemas.schemaOf(id);
        RegistryFormat.Reader<T> reader = readers.get(id);
        if (reader == null) {
            reader = readerOf(id, schema);
            readers.put(id, reader);
        }
        return reader.read(bytes, offset + HEADER_BYTES, length - HEADER_BYTES);
    }

    private RegistryFormat.Reader<T> readerOf(int id, SchemaText schema) {
        try {
            if (!schema.type().equals(declared.format().type())) {
                throw new IllegalArgumentException("its type is " + schema.type());
            }
            return declared.format().readerOf(schema, plain);
        } catch (IllegalArgumentException e) {
            String reason = "schema %d cannot be read as %s: %s".formatted(id, plain.type(), e.getMessage());
            return (_, _, _) -> {
                throw new IllegalArgumentException(reason);
            };
        }
    }
}
