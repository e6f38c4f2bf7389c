package dev.tidewater.kafka;

import dev.tidewater.api.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;

/// The buffers of a producer's acknowledged batches, for its next ones. Large and small ones are kept apart. Otherwise
/// the many small batches would take the large buffers, and each full batch would grow a new one.
final class SpareBuffers {
    private static final int LARGE_BYTES = 64 << 10;

    private final Deque<ByteWriter> small = new ArrayDeque<>();
    private final Deque<ByteWriter> large = new ArrayDeque<>();
    private final int mostBytes;
    private int bytes;

    SpareBuffers(int mostBytes) {
        this.mostBytes = mostBytes;
    }

    /// For a batch that is likely to have so many bytes.
    ByteWriter take(int likelyBytes) {
        boolean isLarge = likelyBytes >= LARGE_BYTES;
        ByteWriter buffer = (isLarge ? large : small).pollLast();
        if (buffer != null) {
            bytes -= buffer.array().length;
            return buffer;
        }
        buffer = new ByteWriter();
        if (isLarge) {
            buffer.reserve(Math.min(2 * likelyBytes, OutgoingBatch.FULL_BYTES + LARGE_BYTES));
        }
        return buffer;
    }

    void give(ByteWriter buffer) {
        int size = buffer.array().length;
        if (size <= 2 * OutgoingBatch.FULL_BYTES && bytes + size <= mostBytes) {
            bytes += size;
            (size >= LARGE_BYTES ? large : small).add(buffer);
        }
    }
}
