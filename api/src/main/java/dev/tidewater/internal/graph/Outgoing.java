package dev.tidewater.internal.graph;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codec;
import dev.tidewater.api.Form;
import dev.tidewater.api.Headers;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// The codec of a sink of whole records. It is given bytes that [#pack] has made: the length of a value or -1 for a
/// tombstone, the value, and the headers.
///
/// @param storedForm that of the job's codec for the values
public record Outgoing(Form storedForm) implements Codec<Object> {
    /// Where the value begins.
    public static final int VALUE_AT = Integer.BYTES;

    public static <T> byte[] pack(Codec<T> codec, @Nullable T value, Headers headers) {
        ByteWriter out = new ByteWriter();
        out.putInt(-1);
        if (value != null) {
            codec.encode(value, out);
            out.setInt(0, out.length() - VALUE_AT);
        }
        Headers.CODEC.encode(jobsOwn(headers), out);
        return out.toArray();
    }

    /// The length of the value in the packed record that begins at an offset, or -1.
    public static int valueLength(byte[] packed, int offset) {
        return ByteBuffer.wrap(packed).getInt(offset);
    }

    /// Without those that only Tidewater may write, which a job can meet in another job's output.
    public static Headers jobsOwn(Headers headers) {
        return headers.filter(Outgoing::isJobsOwn);
    }

    static boolean isJobsOwn(String header) {
        return !header.equals("tw") && !header.startsWith("tidewater.");
    }

    @Override
    public String type() {
        return "record";
    }

    @Override
    public void encode(Object packed, ByteWriter out) {
        out.putBytes((byte[]) packed);
    }

    @Override
    public Object decode(byte[] bytes, int offset, int length) {
        return Arrays.copyOfRange(bytes, offset, offset + length);
    }
}
