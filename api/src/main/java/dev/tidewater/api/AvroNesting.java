package dev.tidewater.api;

import dev.tidewater.internal.guard.Guard;
import dev.tidewater.internal.guard.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;

/// Gives stored values of a recursive Avro schema a fixed greatest depth, since release 0.1.0 had no [Nesting] limit.
/// Avro's own limit is the thread's stack, which holds several times more once the code has been compiled.
final class AvroNesting {
    /// Of records, arrays and maps within each other.
    static final int MAX_DEPTH = 10_000;

    /// The C library hands an idle stack to a thread that asks for a quarter as much, which no job's call should get.
    private static final long STACK_BYTES = 5 * Limits.USUAL.stackBytes();

    private final Schema schema;
    private final boolean isRecursive;

    AvroNesting(Schema schema) {
        this.schema = schema;
        this.isRecursive = recurs(schema, new ArrayList<>(), new ArrayList<>());
    }

    private static boolean recurs(Schema schema, List<String> within, List<String> cleared) {
        return switch (schema.getType()) {
            case RECORD -> {
                String name = schema.getFullName();
                if (within.contains(name) || cleared.contains(name)) {
                    yield within.contains(name);
                }
                within.add(name);
                boolean recurs = schema.getFields().stream().anyMatch(field -> recurs(field.schema(), within, cleared));
                cleared.add(within.removeLast());
                yield recurs;
            }
            case ARRAY -> recurs(schema.getElementType(), within, cleared);
            case MAP -> recurs(schema.getValueType(), within, cleared);
            case UNION -> schema.getTypes().stream().anyMatch(branch -> recurs(branch, within, cleared));
            default -> false;
        };
    }

    /// Reads or writes a value, with enough stack for the greatest depth whatever the caller has left.
    static <T> T withStack(Supplier<T> work) {
        try {
            return work.get();
        } catch (StackOverflowError e) {
            List<T> result = new ArrayList<>();
            return switch (Guard.runAside(STACK_BYTES, () -> result.add(work.get()))) {
                case null -> result.getFirst();
                case RuntimeException refusal -> throw refusal;
                default -> throw e;
            };
        }
    }

    /// Refuses an encoded value that is too deep.
    void check(byte[] bytes, int offset, int length) {
        if (isRecursive) {
            withStack(() -> {
                try {
                    skip(schema, DecoderFactory.get().binaryDecoder(bytes, offset, length, null), 1);
                    return true;
                } catch (IOException | AvroRuntimeException | IndexOutOfBoundsException _) {
                    return false; // The reader says what is wrong with it, and meets that no deeper.
                }
            });
        }
    }

    private static void skip(Schema schema, Decoder in, int depth) throws IOException {
        switch (schema.getType()) {
            case UNION -> skip(schema.getTypes().get(in.readIndex()), in, depth);
            case RECORD, ARRAY, MAP -> {
                if (depth > MAX_DEPTH) {
                    throw new IllegalArgumentException("an Avro value is nested more than " + MAX_DEPTH + " deep");
                }
                skipParts(schema, in, depth + 1);
            }
            default -> GenericDatumReader.skip(schema, in);
        }
    }

    private static void skipParts(Schema schema, Decoder in, int depth) throws IOException {
        if (schema.getType() == Schema.Type.RECORD) {
            for (Schema.Field field : schema.getFields()) {
                skip(field.schema(), in, depth);
            }
            return;
        }
        boolean isMap = schema.getType() == Schema.Type.MAP;
        for (long left = isMap ? in.readMapStart() : in.readArrayStart(); left > 0; ) {
            if (isMap) {
                in.skipString();
            }
            skip(isMap ? schema.getValueType() : schema.getElementType(), in, depth);
            left = left > 1 ? left - 1 : isMap ? in.mapNext() : in.arrayNext();
        }
    }
}
