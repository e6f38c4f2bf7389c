package dev.tidewater.internal.graph;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.api.Codecs;
import dev.tidewater.api.Headers;
import java.nio.ByteBuffer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/// What a producer's record has besides its key and value. It stays with the record if it [#isKept].
///
/// @param headers null if they were not kept
public record Envelope(long timestampMs, @Nullable Headers headers) {
    /// That of a record which was taken in without it. It has no bytes.
    public static final Envelope NONE = new Envelope(Long.MIN_VALUE, null);

    /// A source's batches have room for this beside the largest key and value.
    public static final int MAX_HEADER_BYTES = 32 << 10;

    /// The header in which a copy has its original's envelope.
    public static final String HEADER = "tidewater.envelope";

    private static final int HEADERS_AT = Long.BYTES + 1;

    /// The function of a [Node.Transform] that reads a source, and is given the record's envelope in place of its key.
    public interface Opener extends BiFunction<Object, Object, @Nullable Object> {}

    public static Envelope of(long timestampMs, Headers headers) {
        boolean fits = headers.equals(Headers.NONE) || Codecs.encode(Headers.CODEC, headers).length <= MAX_HEADER_BYTES;
        return new Envelope(timestampMs, fits ? headers : null);
    }

    /// Whether a version of a job has them follow a source's records that are copied, or wait for their time. A later
    /// version may be the one that runs those.
    public static boolean isKept(Graph graph, int source) {
        return graph.rules() >= Rules.SIXTH || isRead(graph, source);
    }

    /// Whether a version of a job reads those of the source with this id.
    public static boolean isRead(Graph graph, int source) {
        for (Node node : graph.nodes()) {
            if (node instanceof Node.Transform reader
                    && reader.input() == source
                    && reader.function() instanceof Opener) {
                return true;
            }
        }
        return false;
    }

    /// The timestamp, a byte that says whether the headers were kept, and those.
    public void writeTo(ByteWriter out) {
        if (!equals(NONE)) {
            out.putLong(timestampMs);
            out.putByte(headers == null ? 0 : 1);
            Headers.CODEC.encode(headers == null ? Headers.NONE : headers, out);
        }
    }

    public byte[] toBytes() {
        ByteWriter out = new ByteWriter();
        writeTo(out);
        return out.toArray();
    }

    public static Envelope read(byte[] bytes, int offset, int length) {
        if (length < HEADERS_AT) {
            return NONE;
        }
        ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
        return new Envelope(
                in.getLong(),
                in.get() == 0 ? null : Headers.CODEC.decode(bytes, offset + HEADERS_AT, length - HEADERS_AT));
    }
}
