package dev.tidewater.sim.state;

import dev.tidewater.core.state.CheckpointId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/// An immutable file of one bin's cells. Real files pack several bins, which can only make them last longer.
final class SimFile {
    /// The value of a removed cell.
    static final byte[] REMOVED = {};

    final CheckpointId writtenFor;
    final Map<ByteBuffer, byte[]> cells;
    final long bytes;

    /// The first file that had these cells. A disk knows all files that were stored again by that one.
    final SimFile original;

    /// Whether the store's copy fails its checksum.
    boolean corrupt;

    /// Whether anyone has read it from the store.
    boolean copied;

    SimFile(CheckpointId writtenFor, Map<ByteBuffer, byte[]> cells) {
        this.writtenFor = writtenFor;
        this.cells = cells;
        this.bytes = bytesOf(cells);
        this.original = this;
    }

    /// The same cells, stored again.
    SimFile(CheckpointId writtenFor, SimFile stored) {
        this.writtenFor = writtenFor;
        this.cells = stored.cells;
        this.bytes = stored.bytes;
        this.original = stored.original;
    }

    @SuppressWarnings("ReferenceEquality") // An empty value is a value.
    static boolean isRemoved(byte[] value) {
        return value == REMOVED;
    }

    static long bytesOf(List<SimFile> files) {
        long total = 0;
        for (SimFile file : files) {
            total += file.bytes;
        }
        return total;
    }

    static long bytesOf(Map<ByteBuffer, byte[]> cells) {
        long total = 0;
        for (Map.Entry<ByteBuffer, byte[]> cell : cells.entrySet()) {
            total += cell.getKey().remaining() + cell.getValue().length;
        }
        return total;
    }
}
