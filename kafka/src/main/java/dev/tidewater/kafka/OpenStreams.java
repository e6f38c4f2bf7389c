package dev.tidewater.kafka;

import static java.util.Objects.requireNonNullElse;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/// Bounds what the codecs of one log's half-read batches hold, however many readers it has. A stream that it closes is
/// opened again for its batch's next piece, so no reader notices.
final class OpenStreams {
    static final long MOST_BYTES = 8 << 20;

    final BufferSupplier buffers = BufferSupplier.create();

    /// The one that was read last comes last.
    private final SequencedMap<Decompressor, Long> open = new LinkedHashMap<>();

    private long bytes;

    /// Hears that a batch has given a piece, and that its stream stays open with so much memory.
    void onRead(Decompressor batch, long heldBytes) {
        onClosed(batch);
        while (!open.isEmpty() && bytes + heldBytes > MOST_BYTES) {
            // Partitions take turns, so the one that was read last is needed last.
            open.lastEntry().getKey().close();
        }
        open.put(batch, heldBytes);
        bytes += heldBytes;
    }

    void onClosed(Decompressor batch) {
        bytes -= open.isEmpty() ? 0 : requireNonNullElse(open.remove(batch), 0L);
    }

    int count() {
        return open.size();
    }
}
