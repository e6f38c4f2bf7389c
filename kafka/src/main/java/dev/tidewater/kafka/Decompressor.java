package dev.tidewater.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidewater.api.ByteWriter;
import dev.tidewater.core.model.Topic;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/// Decompresses one batch a piece at a time, because a megabyte may stand for more than the heap holds.
final class Decompressor {
    /// A larger record is shown with a null key and value and only a header that says so, which makes it a reject.
    static final int MAX_RECORD_BYTES = Topic.MAX_INPUT_BYTES;

    private static final int PIECE_BYTES = 128 << 10;

    /// The byte of an LZ4 frame that gives the size of its blocks.
    private static final int LZ4_BLOCK_SIZE_AT = 5;

    /// That of the highest usual level of compression.
    private static final long ZSTD_WINDOW_BYTES = 8 << 20;
    /// Enough for a record's attributes, time delta and offset delta.
    private static final int PREFIX_BYTES = 16;

    private static final byte[] BLANK = blank();

    private final int codec;
    private final ByteBuffer compressed;
    private final OpenStreams streams;
    private final int count;
    private int recordsLeft;

    /// How many decompressed bytes it has passed.
    private long passedBytes;

    private @Nullable InputStream stream;

    Decompressor(int codec, ByteBuffer compressed, int count, OpenStreams streams) {
        this.codec = codec;
        this.compressed = compressed;
        this.count = count;
        this.recordsLeft = count;
        this.streams = streams;
    }

    boolean hasMore() {
        return recordsLeft > 0;
    }

    byte[] nextRecords() {
        try {
            if (stream == null) {
                stream = Compression.of(CompressionType.forId(codec))
                        .build()
                        .wrapForInput(compressed.duplicate(), BatchFormat.VERSION, streams.buffers);
                stream.skipNBytes(passedBytes);
            }
            ByteWriter out = new ByteWriter();
            for (; recordsLeft > 0 && out.length() < PIECE_BYTES; recordsLeft--) {
                copyRecord(stream, out);
            }
            if (recordsLeft == 0) {
                close();
            } else {
                streams.onRead(this, heldBy(stream));
            }
            return out.toArray();
        } catch (VirtualMachineError | LinkageError e) {
            throw e;
        } catch (IOException | RuntimeException | Error e) { // Snappy reports bad input with an Error of its own.
            throw new DamagedBatchException("it cannot be decompressed: " + e);
        }
    }

    /// About the most memory that the codec has for its open stream, in the heap or outside.
    private long heldBy(InputStream open) throws IOException {
        return PIECE_BYTES
                + switch (CompressionType.forId(codec)) {
                    case NONE, GZIP -> 0;
                    // It expands a block at once, and without Java's framing that is the whole batch.
                    case SNAPPY -> compressed.remaining() + passedBytes + open.available();
                    case LZ4 -> 1L << (2 * ((compressed.get(LZ4_BLOCK_SIZE_AT) >> 4) & 7) + 8);
                    case ZSTD -> Math.min(passedBytes, ZSTD_WINDOW_BYTES);
                };
    }

    /// Goes back to the batch's first record.
    void rewind() {
        close();
        recordsLeft = count;
        passedBytes = 0;
    }

    /// Frees the codec's memory until the next piece.
    void close() {
        streams.onClosed(this);
        try {
            if (stream != null) {
                stream.close();
                stream = null;
            }
        } catch (IOException e) {
            throw new DamagedBatchException("it cannot be decompressed: " + e);
        }
    }

    private void copyRecord(InputStream in, ByteWriter out) throws IOException {
        int length = ByteUtils.readVarint(in);
        if (length < 0) {
            throw new IOException("a record has length " + length);
        }
        passedBytes += (long) ByteUtils.sizeOfVarint(length) + length;
        if (length <= MAX_RECORD_BYTES) {
            out.putVarint(2L * length);
            int at = out.reserve(length);
            if (in.readNBytes(out.array(), at, length) < length) {
                throw new EOFException();
            }
            return;
        }
        ByteBuffer prefix = ByteBuffer.wrap(in.readNBytes(PREFIX_BYTES));
        in.skipNBytes(length - PREFIX_BYTES);
        prefix.get();
        ByteUtils.readVarlong(prefix);
        ByteUtils.readVarint(prefix);
        out.putVarint(2L * (prefix.position() + BLANK.length));
        out.putBytes(prefix.array(), 0, prefix.position());
        out.putBytes(BLANK);
    }

    /// A null key, a null value, and one header with an empty value. The numbers are zigzag varints.
    private static byte[] blank() {
        ByteWriter out = new ByteWriter();
        out.putBytes(new byte[] {1, 1, 2});
        out.putVarint(2L * Topic.TOO_LARGE_HEADER.length());
        out.putBytes(Topic.TOO_LARGE_HEADER.getBytes(UTF_8));
        out.putVarint(0);
        return out.toArray();
    }
}
