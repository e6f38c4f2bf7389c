package dev.tidewater.api;

import dev.tidewater.internal.graph.Varints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.apache.avro.Schema;

/// Checks Avro's binary encoding before Avro reads it. Avro would follow any depth, put U+FFFD for malformed text, take
/// any byte for a boolean, cut an `int` down to size and let a repeated key win.
final class AvroBytes {
    private final byte[] bytes;
    private final ByteBuffer in;
    private int entries;

    private AvroBytes(byte[] bytes, int offset, int length) {
        this.bytes = bytes;
        this.in = ByteBuffer.wrap(bytes, offset, length);
    }

    /// Returns how many entries its maps have.
    static int check(Schema schema, byte[] bytes, int offset, int length) throws IOException {
        AvroBytes checked = new AvroBytes(bytes, offset, length);
        checked.value(schema, 0);
        return checked.entries;
    }

    private void value(Schema schema, int depth) throws IOException {
        switch (schema.getType()) {
            case NULL -> {}
            case BOOLEAN -> within("a boolean", in.get(take(1)), 0, 1);
            case INT -> within("an int", number(), Integer.MIN_VALUE, Integer.MAX_VALUE);
            case LONG -> number();
            case FLOAT -> take(Float.BYTES);
            case DOUBLE -> take(Double.BYTES);
            case FIXED -> take(schema.getFixedSize());
            case BYTES -> take(number());
            case STRING -> text();
            case ENUM ->
                within("an enum's index", number(), 0, schema.getEnumSymbols().size() - 1);
            case UNION -> {
                int branch =
                        within("a union's index", number(), 0, schema.getTypes().size() - 1);
                value(schema.getTypes().get(branch), depth);
            }
            case RECORD -> {
                int inside = Nesting.inside(depth);
                for (Schema.Field field : schema.getFields()) {
                    value(field.schema(), inside);
                }
            }
            case ARRAY, MAP -> items(schema, Nesting.inside(depth));
        }
    }

    private void items(Schema schema, int depth) throws IOException {
        boolean isMap = schema.getType() == Schema.Type.MAP;
        Set<String> keys = isMap ? new HashSet<>() : Set.of();
        for (long count = blockCount(); count > 0; count = blockCount()) {
            for (long i = 0; i < count; i++) {
                int from = in.position();
                if (isMap && !keys.add(text())) {
                    throw new IOException("a map has a key twice");
                }
                value(isMap ? schema.getValueType() : schema.getElementType(), depth);
                if (in.position() == from) {
                    break; // Items of no size have nothing to check, however many are claimed.
                }
            }
        }
        entries += keys.size();
    }

    /// A negative count is followed by the block's size.
    private long blockCount() throws IOException {
        long count = number();
        if (count < 0) {
            number();
        }
        return Math.abs(count);
    }

    private String text() throws IOException {
        long size = number();
        return PlainCodecs.STRINGS.decode(bytes, take(size), (int) size);
    }

    private long number() throws IOException {
        int length = Varints.length(bytes, in.position(), in.limit());
        int at = take(length == 0 ? Varints.MAX_LENGTH : length);
        if (!Varints.fits(bytes, at, length)) {
            throw new IOException("a number has more than 64 bits");
        }
        return Varints.fromZigzag(Varints.get(bytes, at, length));
    }

    /// Passes some bytes, and returns where they start.
    private int take(long count) throws IOException {
        if (count < 0 || count > in.remaining()) {
            throw new IOException("it is cut short, or was written with another schema");
        }
        int at = in.position();
        in.position(at + (int) count);
        return at;
    }

    private static int within(String what, long number, int least, int most) throws IOException {
        if (number < least || number > most) {
            throw new IOException(what + " is " + number);
        }
        return (int) number;
    }
}
